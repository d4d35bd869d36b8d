package ledger

import (
	"slices"
	"time"
)

const (
	// maxHeals are kept apart. Any more are joined with the last, which only widens more dates.
	maxHeals = 64
	// unsettledFor is how long after a heal a gateway that still runs may be dark. It has some to spare, so that a slow heal does not move it each second.
	unsettledFor = NoticeWithin + 10*time.Second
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
		l.noteHeal(0, now, now)
		l.cutAt = 0
		l.file.tidy()
	}
}

// noteSurvivor takes in a silent gateway that turns out never to have stopped. On the large side of a cut, nothing else shows that there was one.
func (l *Ledger) noteSurvivor(m *member, now instant) {
	l.noteHeal(m.at.add(-NoticeWithin), min(m.at.add(NoticeWithin), now), now)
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
	vouched := l.vouched()
	for _, m := range l.members {
		if m.living() || m.at >= now || !vouched.has(m.ID) {
			continue
		}
		for _, h := range l.heals {
			if h.until > m.unsettledUntil && h.concerns(m) {
				m.unsettledUntil = h.until
				l.touch(m)
			}
		}
		if by := min(now, m.unsettledUntil); by > m.darkBy() {
			l.serial++
			m.recheckedAt, m.changed = by, l.serial // The file has the end already.
		}
	}
	l.heals = slices.DeleteFunc(l.heals, func(h heal) bool { return now >= h.until })
}
