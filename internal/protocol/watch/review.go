package watch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A hail may stay open over one more review for each slowRoundTrip that its answer takes.
const slowRoundTrip = 2 * time.Second

// review takes up what has been left open since the last one. Silence means "no change" only while
// each member answers its hails, and each gap has a gateway at one end that would send news of a joiner.
func (w *Watcher) review() {
	for _, m := range w.roster {
		switch {
		case !m.hail.Open():
			m.overdue = 0
		case base.Time(m.overdue) <= max(m.roundTrip, w.Pacer.RoundTrip())/slowRoundTrip:
			m.overdue++
		case w.covered.contains(m.ID):
			m.owed = true
			w.withdraw(only(m.ID), ReasonMute)
			if m.run == 0 && m.foundAt == base.LongAgo {
				w.accuse(m) // it may be mere hearsay, whose slow tries would take long to tell
			}
		}
	}
	before := w.untended
	w.untended = nil
	for _, r := range w.covered {
		from, to := w.roster.bounds(r)
		for right := from; right <= to; right++ {
			gap, untended := w.roster.untended(right, r)
			if !untended || w.surveys.touch(gap) {
				continue
			}
			w.untended.add(gap)
			for _, end := range w.roster.around(gap, 1) {
				w.summon(end, spreadFor(end.watchers))
			}
			if before.overlaps(gap) {
				w.survey(gap)
			}
		}
	}
}

// untended returns the ids of a range that lie just before a place, if neither end would tell of a joiner there.
func (r roster) untended(place int, within skipplus.Range) (gap skipplus.Range, ok bool) {
	gap = within
	if place > 0 {
		if r[place-1].ID >= gap.To {
			return gap, false
		}
		gap.From = max(gap.From, r[place-1].ID+1)
	}
	if place < len(r) {
		if r[place].ID <= gap.From {
			return gap, false
		}
		gap.To = min(gap.To, r[place].ID-1)
	}
	tended := place > 0 && r[place-1].tends(gap) || place < len(r) && r[place].tends(gap)
	return gap, !tended
}

// tends reports whether a member would tell of a joiner in a gap beside it, or has yet to be asked.
func (m *member) tends(gap skipplus.Range) bool {
	if m.run == 0 {
		return !m.hail.Open()
	}
	return !m.suspect && m.sees[base.Left] <= gap.From && gap.To <= m.sees[base.Right]
}
