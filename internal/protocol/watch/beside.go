package watch

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// These are for the watch of leaves, which runs beside a Watcher.

// Ranges is a set of ids. Its zero value is empty.
type Ranges struct{ set idSet }

// Add adds some ranges.
func (r *Ranges) Add(ranges ...skipplus.Range) {
	for _, ids := range ranges {
		r.set.add(ids)
	}
}

// Contains reports whether the set has an id.
func (r *Ranges) Contains(id skipplus.ID) bool { return r.set.contains(id) }

// All returns the ranges in order. None touches another.
func (r *Ranges) All() []skipplus.Range { return r.set }

// IsUp reports whether a watcher has told of a member with this id, and has not said that it is down.
func IsUp(w *Watcher, id skipplus.ID) bool {
	m := w.members.find(id)
	return m != nil && m.run != 0
}
