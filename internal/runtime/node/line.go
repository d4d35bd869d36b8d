package node

import (
	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/clock"
)

// putOff is work that waits for the node's place in its seat's line. Any late turn reads the socket and runs the core, and Go shares a thread
// evenly among goroutines. So clients would take most of a full core for their nodes, and the others would be given up for dead.
type putOff struct {
	arrivals []arrival
	keeper   bool
}

// dueAt is when the requests get a turn in any case.
func (p *putOff) dueAt() base.Time {
	at := agenda.Never
	for _, a := range p.arrivals {
		at = min(at, a.deadline-base.LongPause) // a deadline's turn may be late too
	}
	return at
}

// putInLine leaves work to the node's next turn if its seat is far behind, and reports whether it has.
func (n *Node) putInLine(add func(*putOff)) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopped || n.paused || n.lag.worst < base.StaleAfter || !n.seat.Behind() || len(n.putOff.arrivals) >= crowdOfClients {
		return false
	}
	add(&n.putOff)
	n.now = clock.Now()
	n.coreDueAt = min(n.coreDueAt, n.now)
	n.setAlarms()
	return true
}

// doPutOff comes before a turn's own work, which may be to cancel a request.
func (n *Node) doPutOff() {
	work := n.putOff
	n.putOff = putOff{}
	if len(work.arrivals) > 0 {
		n.stir()
		n.admit(work.arrivals)
	}
	if work.keeper {
		n.keeper.Run()
	}
}

// runKeeper follows the keeper's alarm.
func (n *Node) runKeeper() {
	if !n.putInLine(func(p *putOff) { p.keeper = true }) {
		n.turn(n.keeper.Run)
	}
}
