package overlay

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// When a district dies or returns, a table changes dozens of times within seconds. Telling all neighbors each time was half of all repair.
// So a change goes at once only to those whose repair waits for it, and the others get several together.

const (
	// gatherFor is how long a fallback may wait. A joiner is acknowledged only if one who holds it was still heard after that.
	gatherFor = 1200 * time.Millisecond
	// joinersGatherFor is the same for what a joiner seems to want. Its view is out of date, and each new neighbor brings it a whole one.
	joinersGatherFor = 500 * time.Millisecond
	// LongestUntold is how long any other change may.
	LongestUntold = 4 * time.Second
	// Changes gather in a fleet of over manyListed, unless a storm has left only fewNeighbors.
	manyListed, fewNeighbors = 64, 12
)

// concern is how much a change of view matters to one neighbor.
type concern uint8

const (
	// routine changes only keep its hints fresh.
	routine concern = iota
	// fallback names a gateway that it would want if its other neighbors fell silent. Only this view might then keep it from denying that.
	fallback
	// needed drops one that it could not deny while this view lists it, or names a joiner that it lacks. It may wait, but must arrive.
	needed
	// wanted names one that it lacks.
	wanted
)

// flux is what a table remembers of its last changes.
type flux struct {
	// The view last changed at changedAt, and all fallbacks will have been sent by toldAt.
	changedAt, toldAt base.Time
	// lostAt is when a neighbor that may be gone last left it.
	lostAt base.Time
}

// schedule says when a change is due.
type schedule struct{ now, joiners, fallback, routine base.Time }

// gathers reports whether so many views list each gateway that changes may wait.
func (t *Table) gathers() bool {
	sparse := len(t.Neighbors) <= fewNeighbors && t.self.Joined
	return t.self.Listed > manyListed && !sparse
}

// schedule notes a change. The first after a calm does not wait, so neither does a lone joiner.
func (f *flux) schedule(t *Table) schedule {
	now := t.self.Now
	due := schedule{now, now, now, now + LazyView}
	if t.gathers() {
		// A view that has dropped the dead, and lacks those who took their place, makes the fleet seem smaller.
		if (now - f.lostAt).Abs() > LongestUntold {
			due.routine = now + LongestUntold
		}
		if (now - f.changedAt).Abs() < gatherFor {
			if (f.toldAt - gatherFor/2 - now).Abs() >= gatherFor/2 {
				f.toldAt = now + gatherFor
			}
			due.joiners, due.fallback = now+joinersGatherFor, f.toldAt
		}
	}
	f.changedAt = now
	return due
}

func (s schedule) of(n *Neighbor) base.Time {
	switch {
	case n.owed == routine:
		return s.routine
	case n.owed < wanted:
		return min(s.routine, s.fallback)
	case n.Joining && n.told != nil:
		return min(s.joiners, s.fallback)
	}
	return s.now
}

// noteLoss follows a neighbor that leaves the view, and may be gone.
func (t *Table) noteLoss(lost *Neighbor) {
	t.flux.lostAt = t.self.Now
	for _, n := range t.Neighbors {
		if n != lost && t.gathers() && (t.Hints.Holds(n.Slot, lost.ID) || t.Selects(n, lost)) {
			n.owed = max(n.owed, needed)
		}
	}
}

// concernOf weighs the neighbors that one has not been told of.
func (t *Table) concernOf(n *Neighbor, untold []*Neighbor) (most concern) {
	if n.told == nil {
		return wanted
	}
	if len(untold) == 0 {
		return routine
	}
	for other := range t.Rule().Referrals(n.ID, n.Bits) {
		if !slices.Contains(untold, other) || t.Hints.Holds(n.Slot, other.ID) {
			continue
		}
		switch {
		case n.owed == wanted:
			return wanted
		case !t.Selects(n, other):
			most = max(most, fallback)
		case other.Joining && !n.Joining && t.gathers():
			most = needed // the joiner finds that one in this view, and waits for this word before it is acknowledged
		default:
			return wanted
		}
	}
	return most
}

// HasNews reports whether a neighbor's repair may depend on the change that it has yet to be told.
func (t *Table) HasNews(n *Neighbor) bool {
	return n.owed > fallback || n.owed == fallback && !t.gathers() || n.told == nil || n.told.partial
}

// UntoldFor is how much longer some neighbor may not have been sent a fallback.
func (t *Table) UntoldFor() base.Time { return min(max(t.flux.toldAt-t.self.Now, 0), gatherFor) }
