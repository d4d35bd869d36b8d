package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/base/crew"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/clock"
)

// mostGathered requests are enough to share the cost of a turn, and take a few milliseconds to arrive.
const mostGathered = 64

// arrival is a request on its way to the core.
type arrival struct {
	tag      uint64
	deadline base.Time
	done     func(search.Answer)
	start    func(tag uint64, timeout time.Duration)
}

// gathering has a crowd's requests enter the core together. One lookup runs more code than the processor's caches hold,
// so each step is far cheaper in a run.
type gathering struct {
	lastTag atomic.Uint64
	// pays: a gateway with a raised budget has had a crowd of clients within a round, which ends at crowdUntil.
	pays       atomic.Bool
	crowdUntil base.Time

	// ushers run the core for a crowd. It needs a deep stack, which each of a thousand clients would grow anew after each collection.
	ushers crew.Crew

	mu      sync.Mutex
	waiting []arrival
}

// add returns how many wait now.
func (g *gathering) add(arrivals ...arrival) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = append(g.waiting, arrivals...)
	return len(g.waiting)
}

func (g *gathering) take() (arrivals []arrival) {
	g.mu.Lock()
	defer g.mu.Unlock()
	arrivals, g.waiting = g.waiting, nil
	return arrivals
}

// reviewGathering ends a turn.
func (n *Node) reviewGathering() {
	if n.crowded() && n.meter.MaxDatagrams > gateway.DefaultBudget {
		n.gathering.crowdUntil = n.now + n.meter.Round
	}
	n.gathering.pays.Store(n.now < n.gathering.crowdUntil)
}

func (n *Node) newArrival(timeout time.Duration, done func(search.Answer), start func(uint64, time.Duration)) arrival {
	return arrival{n.gathering.lastTag.Add(1), clock.Now() + min(timeout, gateway.MaxTimeout), done, start}
}

func (n *Node) request(a arrival) (tag uint64) {
	g := &n.gathering
	if g.pays.Load() {
		if g.add(a) == 1 {
			g.ushers.Start(n.enterGathered)
		}
	} else if !n.putInLine(func(p *putOff) { p.arrivals = append(p.arrivals, a) }) {
		n.enter(func() []arrival { return []arrival{a} })
	}
	return a.tag
}

// enterGathered waits for no timer. It only yields to the clients that are ready to run, and then lets them all in.
func (n *Node) enterGathered() {
	g := &n.gathering
	for before, count := 0, 1; before < count && count < mostGathered; before, count = count, g.add() {
		runtime.Gosched()
	}
	n.enter(g.take)
}

// enter starts some requests in one turn. It takes them only then, so that Cancel finds each in one place or the other.
func (n *Node) enter(take func() []arrival) {
	n.Attend()
	if !n.call(func() { n.admit(take()) }) {
		turnAway(take())
	}
}

// turnAway ends requests that a stopped node never began.
func turnAway(arrivals []arrival) {
	for _, a := range arrivals {
		a.done(search.Answer{Outcome: search.Retry, Reason: search.ReasonStopping, Tag: a.tag})
	}
}

func (n *Node) admit(arrivals []arrival) {
	for _, a := range arrivals {
		switch {
		case n.paused:
			a.done(search.Answer{Outcome: search.Retry, Reason: reasonPaused, Tag: a.tag})
		case n.shedding():
			a.done(search.Answer{Outcome: search.Retry, Reason: search.ReasonBusy, Tag: a.tag})
		default:
			timeout := n.timeToWork(max(a.deadline-n.now, time.Microsecond))
			n.waiting.admit(a.tag, client{a.done, n.now + n.core.TimeToWork(timeout)})
			a.start(a.tag, timeout)
		}
	}
}
