//go:build linux

package main

import (
	"container/heap"
	"sync"
	"time"
)

const (
	// courierStep is the most that a courier adds to a link's delay, unless it is short of CPU.
	courierStep = time.Millisecond
	// After courierLoad packets it reads its socket again, so that this does not overflow while it is behind.
	courierLoad = 64
)

// flight is a packet on its way. It is due at its receiver's queue, or at the receiver once it is through that.
type flight struct {
	from, to *radio
	packet   []byte
	due      time.Duration
	through  bool
}

// courier holds the packets for some of the gateways. A timer for each packet would start a thread for each one
// that is late, and the router would never catch up.
type courier struct {
	mu      sync.Mutex
	flights flights
}

func (c *courier) take(f flight) {
	c.mu.Lock()
	defer c.mu.Unlock()
	heap.Push(&c.flights, f)
}

// next returns the earliest packet, if it is due.
func (c *courier) next(now time.Duration) (flight, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.flights) == 0 || c.flights[0].due > now {
		return flight{}, false
	}
	return heap.Pop(&c.flights).(flight), true
}

// flights is a heap.
type flights []flight

func (h *flights) Len() int           { return len(*h) }
func (h *flights) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }
func (h *flights) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *flights) Push(f any)         { *h = append(*h, f.(flight)) }

func (h *flights) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
