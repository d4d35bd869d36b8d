// Package agenda is a queue of things that fall due, earliest first.
//
// It keeps them by value. With container/heap each comparison would follow two
// pointers, and in a process of many gateways those are seldom in the cache.
package agenda

import (
	"math"
	"time"
)

// Never is when an empty queue falls due.
const Never = time.Duration(math.MaxInt64)

// Entry is one thing and its time. Of two with the same time, the lower Order comes first.
type Entry[T any] struct {
	At    time.Duration
	Order uint64
	What  T
}

func (e *Entry[T]) before(other *Entry[T]) bool {
	return e.At < other.At || e.At == other.At && e.Order < other.Order
}

// Queue is a binary heap. Its zero value is empty.
type Queue[T any] struct{ entries []Entry[T] }

// Len returns the number of entries.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Earliest returns the time of the first entry, or Never.
func (q *Queue[T]) Earliest() time.Duration {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].At
}

// Push adds an entry.
func (q *Queue[T]) Push(entry Entry[T]) {
	hole := len(q.entries)
	q.entries = append(q.entries, entry)
	for parent := (hole - 1) / 2; hole > 0 && entry.before(&q.entries[parent]); parent = (hole - 1) / 2 {
		q.entries[hole], hole = q.entries[parent], parent
	}
	q.entries[hole] = entry
}

// Pop removes the first entry of a queue that is not empty.
func (q *Queue[T]) Pop() Entry[T] {
	const keptCapacity = 64
	first, size := q.entries[0], len(q.entries)-1
	last, hole := &q.entries[size], 0
	for child := 1; child < size; child = 2*hole + 1 {
		if child+1 < size && q.entries[child+1].before(&q.entries[child]) {
			child++
		}
		if !q.entries[child].before(last) {
			break
		}
		q.entries[hole], hole = q.entries[child], child
	}
	q.entries[hole] = *last
	*last = Entry[T]{}
	if q.entries = q.entries[:size]; size == 0 && cap(q.entries) > keptCapacity {
		q.entries = nil // One burst must not cost memory for good.
	}
	return first
}
