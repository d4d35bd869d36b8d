package watch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Silence means "no change" only while each member answers its hails, and each gap has a gateway at one end that would
// send news of a joiner. This file makes sure of both.

// A hail is overdue after overdueAfter, or overdueTrips round trips if that is longer.
const overdueAfter, overdueTrips = 10 * time.Second, 6

// noteOverdue stops vouching for a member whose word has been wanted too long.
func (w *Watcher) noteOverdue(m *member) {
	if m.askedAt == base.Never || w.Self.Now-m.askedAt < max(overdueAfter, overdueTrips*max(m.roundTrip, w.Pacer.RoundTrip())) || !w.covered.contains(m.ID) {
		return
	}
	m.owed = true
	w.withdraw(only(m.ID), ReasonMute)
	if m.run == 0 && m.hail.Open() && w.Self.Now-m.foundAt > foundLasts {
		w.accuse(m) // it may be mere hearsay, whose slow tries would take long to tell
	}
}

// A member whose news is no older than newsShowsLife is taken to have outlived the one beside it.
const newsShowsLife = 3 * time.Second

// askBeside wants a word from the members beside one that has gone silent, since that would have told of their deaths.
func (w *Watcher) askBeside(silent *member) {
	for _, m := range w.roster.around(only(silent.ID), 1) {
		if m != silent && w.Self.Now-m.toldAt > newsShowsLife {
			m.owed = true
			w.summon(m, spreadFor(m.watchers))
		}
	}
}

// review hails the ends of each untended gap, and searches it if it was so at the last review too.
func (w *Watcher) review() {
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
