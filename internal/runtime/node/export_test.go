package node

import (
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// IsLocal lets tests take an address from the machine.
var IsLocal = &isLocal

// SteadyRun lets tests shorten the wait for the end of a crash loop.
var SteadyRun = &steadyRun

// TimeOfDay lets tests set the clock of the nodes that they start.
var TimeOfDay = &timeOfDay

// ShedsAfter tells the node of a lag, and returns for how long it then sheds.
func (n *Node) ShedsAfter(lag time.Duration) (sheds time.Duration) {
	n.turn(func() {
		n.lag.shedUntil = 0
		n.noticeLag(lag)
		sheds = n.lag.shedUntil - n.now
	})
	return sheds
}

// CountCancelsLooks has the node count the requests that its core looks at in order to cancel some, and those that it drops.
func (n *Node) CountCancelsLooks() *CancelCounter {
	counter := new(CancelCounter)
	n.hold(func() { counter.Role, n.role = n.role, counter })
	return counter
}

// CancelCounter has those counts.
type CancelCounter struct {
	gateway.Role
	Looks, Dropped atomic.Int64
}

func (c *CancelCounter) Cancel(now time.Duration, chosen func(tag uint64) bool) {
	c.Role.Cancel(now, func(tag uint64) bool {
		c.Looks.Add(1)
		if !chosen(tag) {
			return false
		}
		c.Dropped.Add(1)
		return true
	})
}

// AfterHiccup tells a node with a crowd of clients of a lag. It returns for how long that refuses more, and how much of a timeout they may use.
func (n *Node) AfterHiccup(waited, timeout time.Duration) (busy, toWork time.Duration) {
	n.turn(func() {
		clients := n.waiting.clients
		defer func() { n.waiting.clients = clients }()
		n.waiting.clients, n.lag = map[uint64]client{}, lag{}
		for tag := range uint64(crowdOfClients) {
			n.waiting.clients[tag] = client{}
		}
		n.priority.busyUntil.Store(int64(n.now))
		n.noticeLag(waited)
		busy, toWork = time.Duration(n.priority.busyUntil.Load())-n.now, n.timeToWork(timeout)
	})
	return busy, toWork
}

// InLine counts the requests that wait for the node's next turn.
func (n *Node) InLine() (count int) {
	n.hold(func() { count = len(n.putOff.arrivals) })
	return count
}
