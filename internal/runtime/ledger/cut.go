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
	// A gateway that loses nearly all its neighbors takes itself for cut off until it has new ones. So a mark that ends within briefMark was a cut only if a survivor shows that.
	briefMark = NoticeWithin / 2
)

// heal is the end of a cut. Those that fell silent with the cut, between from and to, may have run on beyond it.
// If from is zero, so may any that was dark by then.
type heal struct {
	from, to instant
	// until is when one that still runs has been found.
	until instant
}

func (h heal) concerns(m *member) bool {
	if h.from == 0 {
		return m.at <= h.to || m.cause == silent && !m.witnessed
	}
	return m.cause == silent && h.from <= m.at && m.at <= h.to
}

func (l *Ledger) noteCut(now instant) {
	if l.cutAt == 0 {
		l.cutAt = now
		l.file.tidy()
	}
}

// noteReach ends a cut in which this gateway was on the small side.
func (l *Ledger) noteReach(now instant) {
	if l.cutAt != 0 {
		if now.since(l.cutAt) < briefMark && len(l.survivors) == 0 {
			l.alarmEndedAt = now
		} else {
			l.noteHeal(0, now, now)
		}
		l.cutAt = 0
		l.file.tidy()
	}
}

// noteSurvivor takes in a silent gateway that turns out never to have stopped. On the large side of a cut, nothing else shows that there was one.
func (l *Ledger) noteSurvivor(m *member, now instant) {
	l.noteHeal(m.at.add(-NoticeWithin), min(m.at.add(NoticeWithin), now), now)
	if now < l.alarmEndedAt.add(unsettledFor) {
		l.noteHeal(0, l.alarmEndedAt, now)
		l.alarmEndedAt = 0
	}
	if l.survivors == nil {
		l.survivors = map[skipplus.ID]gap{}
	}
	if m.run != 0 {
		l.survivors[m.ID] = gap{m.at, now}
	}
}

// cutOff is a range that has been beyond a cut for a time.
type cutOff struct {
	ids skipplus.Range
	gap
}

// cutsShown returns, in order, where survivors show that a cut has been. Each has two or more that fell silent together, with no other living gateway among them,
// and the dark on either side that are no nearer to another. One alone shows no more than a fade.
func (l *Ledger) cutsShown() (cuts []cutOff) {
	if len(l.survivors) < 2 {
		return nil
	}
	living := slices.DeleteFunc(slices.Clone(l.members), func(m *member) bool { return !m.living() })
	for first := 0; first < len(living); first++ {
		silence, survived := l.survivors[living[first].ID]
		last := first
		for survived && last+1 < len(living) {
			next, also := l.survivors[living[last+1].ID]
			if survived = also && next.from < silence.to && silence.from < next.to; survived {
				silence, last = gap{min(silence.from, next.from), max(silence.to, next.to)}, last+1
			}
		}
		if last == first {
			continue
		}
		ids := skipplus.WholeLine
		if first > 0 {
			ids.From = border(living[first].ID, living[first-1].ID).From
		}
		if last+1 < len(living) {
			ids.To = border(living[last].ID, living[last+1].ID).To
		}
		cuts, first = append(cuts, cutOff{ids, silence}), last
	}
	return cuts
}

// border returns the ids that may have been with one gateway, rather than with the next that lives: all between them but those of that one's feeder, if it is another.
func border(own, other skipplus.ID) skipplus.Range {
	theirs := skipplus.Prefix(other, usualFeederBits)
	if theirs.Contains(own) {
		theirs = skipplus.Only(other)
	}
	if other < own {
		return skipplus.Range{From: theirs.To + 1, To: own}
	}
	return skipplus.Range{From: own, To: theirs.From - 1}
}

func (l *Ledger) noteHeal(from, to, now instant) {
	i := slices.IndexFunc(l.heals, func(h heal) bool {
		return h.until >= now.add(NoticeWithin) && (h.from == 0) == (from == 0) && h.from <= to && from <= h.to
	})
	if i < 0 && len(l.heals) < maxHeals {
		l.heals = append(l.heals, heal{from, to, now.add(unsettledFor)})
		return
	}
	if i < 0 {
		i = len(l.heals) - 1
	}
	h := &l.heals[i]
	h.from, h.to, h.until = min(h.from, from), max(h.to, to), max(h.until, now.add(NoticeWithin))
}

// widenAcrossHeals moves the dates of those that may still run, and not have been found yet, up to now. Where no watch vouches, the next one does that.
func (l *Ledger) widenAcrossHeals(now instant) {
	if len(l.heals) == 0 {
		return
	}
	vouched, cuts := l.vouched(), l.cutsShown()
	var unseen hull
	unsettle := func(m *member, from, until instant) {
		// The watch has a gap of its own where this gateway was on the small side.
		if m.unsettledUntil < now && from != 0 && m.phase == dark && l.chronicles(m.ID) {
			unseen.add(m.ID, from)
		}
		m.unsettledUntil = until
		l.touch(m)
	}
	for _, m := range l.members {
		if m.living() || m.at >= now || !vouched.has(m.ID) {
			continue
		}
		for _, h := range l.heals {
			if h.until > m.unsettledUntil && h.concerns(m) {
				unsettle(m, h.from, h.until)
			}
		}
		for len(cuts) > 0 && cuts[0].ids.To < m.ID {
			cuts = cuts[1:]
		}
		// One that was dark before may have returned there, and died again.
		if len(cuts) > 0 && cuts[0].ids.Contains(m.ID) && m.at < cuts[0].from && cuts[0].to.add(NoticeWithin) > m.unsettledUntil {
			unsettle(m, cuts[0].from.lessNotice(), cuts[0].to.add(unsettledFor))
		}
		if by := min(now, m.unsettledUntil); by > m.darkBy() {
			l.serial++
			m.recheckedAt, m.changed = by, l.serial // The file has the end already.
		}
	}
	if unseen.any {
		l.enterUnseen(Unwatched, unseen.ids, unseen.from, now)
	}
	maps.DeleteFunc(l.survivors, func(_ skipplus.ID, silence gap) bool { return now >= silence.to.add(NoticeWithin) })
	l.heals = slices.DeleteFunc(l.heals, func(h heal) bool { return now >= h.until })
}
