package search

import (
	"container/heap"
	"slices"
)

// Cancel ends an owner's requests with the chosen tags, with no answer, and the searches that nobody else waits for.
func (ss *Searches) Cancel(owner Owner, chosen func(tag uint64) bool) {
	canceled := func(w waiter) bool { return OwnerOf(w.tag) == owner && chosen(w.tag) }
	ss.lobby.guests.dismiss(canceled)
	var unwanted []*search
	for _, s := range ss.table.byTime {
		if s.role != origin {
			continue
		}
		waiting := len(s.waiters)
		if s.waiters = slices.DeleteFunc(s.waiters, canceled); len(s.waiters) == 0 {
			unwanted = append(unwanted, s)
		}
		ss.table.riders -= max(waiting, 1) - max(len(s.waiters), 1)
	}
	for _, s := range unwanted {
		heap.Remove(&ss.table, s.index)
	}
}
