package node

import (
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/seat"
)

const (
	// attendEvery spreads the cost of a look at the socket, which is mostly empty, over so many pieces of clients' work.
	attendEvery = 16
	// attendRest lets a crowd's answers gather, as its requests do.
	attendRest = time.Millisecond
	// busyRoundShare: after the core has refused a request, others are refused unasked for this share of a round.
	busyRoundShare = 10
	// crowdOfClients is how many requests must be under way for refusing more to spare the processor.
	crowdOfClients = 32
	// fewClients are served at once while the processor is far behind. Field load stays below that, even if every request waits for the dead.
	fewClients = 16
	// stallsKept is how many times its worst lag a center keeps of a request's time.
	stallsKept = 3
)

// priority puts the protocol before the node's clients. It is read without the mutex.
type priority struct {
	clientWork atomic.Uint32
	attendAt   atomic.Int64
	// The node is busy before busyUntil, and after overdueAt.
	busyUntil, overdueAt atomic.Int64
	// overloadedUntil is a round after a request last ran out of time for want of budget.
	overloadedUntil atomic.Int64
}

// Attend is called by whoever is about to work for a client, and now and then
// does the seat's work instead. Go has no priorities, so in a process that
// clients keep busy the seat would wait behind them all, and repair with it.
func (n *Node) Attend() {
	if n.priority.clientWork.Add(1)%attendEvery != 0 {
		return
	}
	if now, at := clock.Now(), n.priority.attendAt.Load(); now >= base.Time(at) && n.priority.attendAt.CompareAndSwap(at, int64(now+attendRest)) {
		if !n.gathering.pays.Load() {
			n.visit()
			return
		}
		done := make(chan struct{})
		n.gathering.ushers.Start(func() {
			defer close(done)
			n.visit()
		})
		<-done
	}
}

func (n *Node) visit() {
	(*occupant)(n).Ring(seat.LinkAlarm)
	(*occupant)(n).Visit(true)
}

// Busy reports whether a request should be refused unasked: the core has just refused
// one for want of budget, or many are under way and the processor cannot keep up.
func (n *Node) Busy() bool {
	now := int64(clock.Now())
	return now < n.priority.busyUntil.Load() || now > n.priority.overdueAt.Load()
}

// Overloaded reports whether requests are waiting for the budget until their time runs out.
func (n *Node) Overloaded() bool { return int64(clock.Now()) < n.priority.overloadedUntil.Load() }

func (n *Node) stayBusy(pause time.Duration) {
	n.priority.busyUntil.Store(max(n.priority.busyUntil.Load(), int64(n.now+pause)))
}

func (n *Node) noticeRefusal(answer search.Answer) {
	if answer.Reason == search.ReasonBusy {
		n.stayBusy(n.meter.Round / busyRoundShare)
	}
	if answer.Reason == search.ReasonOverloaded {
		n.priority.overloadedUntil.Store(int64(n.now + n.meter.Round))
	}
}

func (n *Node) crowded() bool { return len(n.waiting.clients) >= crowdOfClients }

// shedding reports whether the processor is so short that one more request would take it from repair.
func (n *Node) shedding() bool {
	return n.now < n.lag.shedUntil && len(n.waiting.clients) >= fewClients
}

// timeToWork is how much of its timeout a request may use. When clients starve the
// processor, a third is kept for the stall that may come just as it must end.
func (n *Node) timeToWork(timeout time.Duration) time.Duration {
	switch {
	case !n.crowded() || !n.starved():
		return timeout
	case n.IsCenter():
		return timeout - min(timeout/3, stallsKept*n.lag.worst) // It always has a crowd, and two thirds are too little for a verdict.
	}
	return timeout - timeout/3
}

// expectTurn ends a turn.
func (n *Node) expectTurn(at base.Time) {
	if n.shedding() {
		n.stayBusy(n.meter.Round / busyRoundShare)
	}
	n.reviewGathering()
	overdueAt := agenda.Never
	if grace := n.refusesFrom(); n.crowded() && at < agenda.Never-grace {
		overdueAt = at + grace
	}
	n.priority.overdueAt.Store(int64(overdueAt))
}
