package roster

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// recalled is more bulletins than are under way at once.
const recalled = 8

// Workspace recalls what the last bulletins made of a set. The gateways of one process all add
// the same ids to the same set, so only the first need do the work, and they share the result.
type Workspace struct {
	sums [recalled]sum
	next int
}

// sum is the outcome of a call of With.
type sum struct {
	before, after Set
	ids, added    []skipplus.ID
}

// Use gives the roster a workspace. It does without one too.
func (r *Roster) Use(work *Workspace) { r.work = work }

// with returns what Set.With does.
func (w *Workspace) with(s Set, ids []skipplus.ID) (Set, []skipplus.ID) {
	if w == nil {
		return s.With(ids...)
	}
	for i := range w.sums {
		if known := &w.sums[i]; known.before.same(s) && slices.Equal(known.ids, ids) {
			return known.after, slices.Clone(known.added)
		}
	}
	after, added := s.With(ids...)
	if len(added) > 0 {
		w.sums[w.next], w.next = sum{s, after, slices.Clone(ids), slices.Clone(added)}, (w.next+1)%recalled
	}
	return after, added
}
