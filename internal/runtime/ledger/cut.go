package ledger

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// maxHeals are kept apart. Any more are joined with the last, which only widens more dates.
	maxHeals = 64
	// unsettledFor is how long after a heal a gateway that still runs may be dark. It has some to spare, so that a slow heal does not move it each second.
	unsettledFor = NoticeWithin + 10*time.Second
	// Gateways that one fault takes are missed within togetherWithin of one another, unless they lie behind others in id order.
	togetherWithin = 5 * time.Second
	// A gateway that loses nearly all its neighbors takes itself for cut off until it has new ones. So a mark that ends within briefMark was a cut only if a survivor shows that.
	briefMark = NoticeWithin / 2
)

// heal is the end of a cut. Those that fell silent with the cut, between from and to, may have run on beyond it.
// If from is zero, so may any that was dark by then.
type heal struct {
	from, to instant
	// It was last seen to go on at seenAt. until is when one that still runs has been found.
	seenAt, until instant
}

func (h heal) concerns(m *member) bool {
	if h.from == 0 {
		return m.at <= h.to || m.cause == silent && !m.witnessed
	}
	return m.cause == silent && h.from <= m.at && m.missedAt() <= h.to
}

// missedAt is about when a dark gateway was first found silent, which its verdict followed. If nobody saw that, it is the earliest that can be.
func (m *member) missedAt() instant {
	if !m.witnessed {
		return max(m.aliveAt, m.at.lessNotice())
	}
	return min(m.aliveAt.add(NoticeWithin), m.at)
}

func (l *Ledger) noteCut(now instant) {
	if l.cutAt == 0 {
		l.cutAt = now
		l.file.tidy()
		for _, s := range l.spans {
			s.sight.loseAll()
		}
	}
}

// noteReach ends a cut in which this gateway was on the small side.
func (l *Ledger) noteReach(brief bool, now instant) {
	l.retiredUnwatched = nil
	if l.cutAt != 0 {
		if brief && len(l.survivors) == 0 {
			l.alarmEndedAt = now
			l.noteHeal(l.cutAt.lessNotice(), now, now)
		} else {
			l.noteHeal(0, now, now)
		}
		l.cutAt = 0
		l.file.tidy()
	}
}

// noteSurvivor takes in a silent gateway that turns out never to have stopped. On the large side of a cut, nothing else shows that there was one.
func (l *Ledger) noteSurvivor(m *member, now instant) {
	l.noteHeal(m.missedAt().add(-togetherWithin), min(m.at.add(togetherWithin), now), now)
	if now < l.alarmEndedAt.add(unsettledFor) {
		l.noteHeal(0, l.alarmEndedAt, now)
		l.alarmEndedAt = 0
	}
	if m.run != 0 {
		l.survivors[m.ID] = gap{m.at, now}
	}
}

func (l *Ledger) noteHeal(from, to, now instant) {
	i := slices.IndexFunc(l.heals, func(h heal) bool {
		return h.until >= now.add(NoticeWithin) && (h.from == 0) == (from == 0) && h.from <= to && from <= h.to
	})
	if i < 0 && len(l.heals) < maxHeals {
		l.heals = append(l.heals, heal{from, to, now, now.add(unsettledFor)})
		return
	}
	if i < 0 {
		i = len(l.heals) - 1
	}
	h := &l.heals[i]
	h.from, h.to, h.seenAt, h.until = min(h.from, from), max(h.to, to), now, max(h.until, now.add(NoticeWithin))
}

// widenAcrossHeals moves the dates of those that may still run, and not have been found yet, up to now. Where no watch has them in sight, the next one does that.
func (l *Ledger) widenAcrossHeals(now instant) {
	if l.revived = slices.DeleteFunc(l.revived, func(r revival) bool { return now >= r.to.add(NoticeWithin) }); len(l.revived) == 0 {
		l.revived = nil
	}
	if len(l.heals) == 0 {
		return
	}
	seen, cuts, revived := l.inSight(), l.cutsShown(now), l.takeRevivedBeyondCuts()
	l.widenReturns(cuts, revived)
	var unseen hull
	for id, silence := range revived {
		unseen.add(id, silence.from.lessNotice())
	}
	for _, m := range l.members {
		for len(cuts) > 0 && cuts[0].ids.To < m.ID {
			cuts = cuts[1:]
		}
		var cut cutOff
		if len(cuts) > 0 && cuts[0].ids.Contains(m.ID) {
			cut = cuts[0]
		}
		if !m.living() && m.at < now && seen.has(m.ID) {
			l.widen(m, cut, &unseen, now)
		} else if m.living() && cut.shown && cut.to >= l.cutsToldAt && l.survivors[m.ID] == (gap{}) {
			l.noteUnseen(m, cut.from.lessNotice(), &unseen)
		}
	}
	if l.cutsToldAt = now; unseen.any {
		l.enterUnseen(Unwatched, unseen.ids, unseen.from, now)
	}
	maps.DeleteFunc(l.survivors, func(_ skipplus.ID, silence gap) bool { return now >= silence.to.add(NoticeWithin) })
	l.heals = slices.DeleteFunc(l.heals, func(h heal) bool { return now >= h.until })
}

// widenReturns is for those that have restarted beyond a cut, at any time of it. An entry that is stored already has only the cut's gap to say so.
func (l *Ledger) widenReturns(cuts []cutOff, revived map[skipplus.ID]gap) {
	for i := range l.chronicle.unsaved {
		e := &l.chronicle.unsaved[i]
		id := e.IDs.From
		cut, beyond := revived[id]
		if at := slices.IndexFunc(cuts, func(c cutOff) bool { return c.shown && c.ids.Contains(id) }); at >= 0 {
			cut, beyond = cuts[at].gap, true
		}
		if e.Kind == KindUp && e.Witnessed && beyond && l.survivors[id] == (gap{}) && e.Time.After(l.clock.time(cut.from)) {
			e.Witnessed, e.After = false, l.clock.time(cut.from.lessNotice())
		}
	}
}

// widen is widenAcrossHeals for one member. The cut is that of the survivors beside it, or zero.
func (l *Ledger) widen(m *member, cut cutOff, unseen *hull, now instant) {
	unsettle := func(h heal, spare time.Duration) {
		// The watch has a gap of its own where this gateway was on the small side.
		if h.from != 0 && (h.seenAt >= l.cutsToldAt || m.unsettledUntil < min(now, h.until)) {
			l.noteUnseen(m, min(h.from, max(cut.from, m.at).lessNotice()), unseen)
		}
		if h.until > m.unsettledUntil {
			m.unsettledUntil = h.until.add(spare)
			l.touch(m)
		}
	}
	for _, h := range l.heals {
		if h.concerns(m) {
			unsettle(h, 0)
		}
	}
	if cut.concerns(m) {
		unsettle(heal{from: cut.from.lessNotice(), seenAt: cut.to, until: cut.to.add(NoticeWithin)}, unsettledFor-NoticeWithin)
	}
	if by := min(now, m.unsettledUntil); by > m.darkBy() {
		l.serial++
		m.recheckedAt, m.changed = by, l.serial // The file has the end already.
	}
}

// noteUnseen passes over a dark one that has never been seen. Its outage has no start that could be wrong.
func (l *Ledger) noteUnseen(m *member, from instant, unseen *hull) {
	if m.run != 0 && !l.passOver(m.ID, from) && l.chronicles(m.ID) {
		unseen.add(m.ID, from)
	}
}
