package leafwatch

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// lapsesWithin is how long after a check's start an overdue lease has lapsed, and the next check has shown that.
const lapsesWithin = safety.Grace + recheckAfter

// survey has, in order, the leaves that are in doubt, those that have long been, and those whose denial is marked.
type survey struct {
	doubted, overdue, marked []skipplus.ID
	// leased have a lease, and some client may have had no up for them. It knows already that the marked may run.
	leased []leased
}

// leased is such a leaf. A list that lacks it waits until a time, and then has the mark.
type leased struct {
	*leaf
	awaitedUntil base.Time
}

func (f *Follower) survey() (s survey) {
	now := f.Self.Now
	for _, l := range f.leaves.all {
		doubted, unproved := l.doubtedAt != base.Never, l.unproved()
		// An id that a member has is up, whatever has become of the leaf.
		if plain := !doubted && !l.marked && !l.silent && !unproved; plain || f.isMember(l.id) {
			continue
		}
		if doubted {
			s.doubted = append(s.doubted, l.id)
		}
		if doubted && now-l.doubtedAt >= overdueAfter {
			s.overdue = append(s.overdue, l.id)
		}
		if l.marked {
			s.marked = append(s.marked, l.id)
		} else if l.silent || unproved {
			s.leased = append(s.leased, leased{l, f.awaitedUntil(l)})
		}
	}
	return s
}

// awaitedUntil is never while a leaf has yet to be called. One that does not answer is awaited if it may soon speak or lapse.
func (f *Follower) awaitedUntil(l *leaf) base.Time {
	dueAt := l.heardAt + f.leaves.listed.Keepalive(l.id)
	switch {
	case !l.silent:
		return base.Never
	case l.up && dueAt > l.silentAt+2*lapsesWithin:
		return l.silentAt
	}
	return l.silentAt + lapsesWithin
}

// lacks reports whether a client has had no up for some leaf that is awaited. If not, it returns those that it still lacks.
func (s *survey) lacks(now base.Time, c *client) (awaited bool, unheard []skipplus.ID) {
	for _, r := range c.ranges.All() {
		first, _ := slices.BinarySearchFunc(s.leased, r.From, func(l leased, id skipplus.ID) int { return cmp.Compare(l.id, id) })
		for i := first; i < len(s.leased) && s.leased[i].id <= r.To; i++ {
			switch l := s.leased[i]; {
			case l.isUpFor(c):
			case now < l.awaitedUntil:
				return true, nil
			default:
				unheard = append(unheard, l.id)
			}
		}
	}
	return false, unheard
}
