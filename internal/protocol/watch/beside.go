package watch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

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

// SortedIDs are some in order. They never change.
type SortedIDs []skipplus.ID

// Has takes nil for none.
func (ids *SortedIDs) Has(id skipplus.ID) bool {
	if ids == nil {
		return false
	}
	_, found := slices.BinarySearch(*ids, id)
	return found
}

// UpSince returns the Up of a member, if a watch that began at a time has it as up.
func UpSince(w *Watcher, id skipplus.ID, began base.Time) (Event, bool) {
	m := w.members.find(id)
	if m == nil || m.run == 0 || began > m.provedAt {
		return Event{}, false
	}
	up := m.event(Up)
	up.Returns, up.Marks = w.returnsOf(m), w.marks[id]
	return up, true
}

// IsUp reports whether a watcher has told of a member with this id, and has not said that it is down.
func IsUp(w *Watcher, id skipplus.ID) bool {
	m := w.members.find(id)
	return m != nil && m.run != 0
}
