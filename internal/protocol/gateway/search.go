package gateway

import (
	"container/heap"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// searchesPerDatagram times the budget caps the requests in flight.
	searchesPerDatagram = 32
)

// search is a request in flight that began at this gateway.
type search struct {
	tag   uint64
	nonce uint64
	// want is the whole range asked for; a lookup's holds one id.
	want          skipplus.Range
	limit         int
	lookup, trace bool
	// lavish: there was budget to spare when it began.
	lavish bool
	// resumed: a request for the same has just run out of time.
	resumed bool
	// entered: a first hop has given a receipt for it.
	entered bool
	// behalf is nil for a request of this gateway's own client.
	behalf *behalf

	proof proof
	// open is where the first hole in want begins, and cutAt where the last wave asked for does.
	open, cutAt skipplus.ID
	attempts    int
	copies      uint8

	// hopeUntil holds a not-found back, while the target may still answer from its last address.
	hopeUntil       Time
	deadline, dueAt Time
	index           int
}

// unanswered is a request that ran out of time.
type unanswered struct {
	want skipplus.Range
	at   Time
}

const maxUnanswered = 16

// Lookup starts a lookup. The answer may be given before it returns.
func (g *Gateway) Lookup(now Time, request LookupRequest) {
	want := skipplus.Range{From: request.ID, To: request.ID}
	g.admit(now, &search{tag: request.Tag, want: want, limit: 1, lookup: true, trace: request.Trace}, request.Timeout)
}

// Range starts a range request. The answer may be given before it returns.
func (g *Gateway) Range(now Time, request RangeRequest) {
	g.admit(now, &search{tag: request.Tag, want: request.Range, limit: min(max(request.Limit, 1), MaxLimit)}, request.Timeout)
}

// admit refuses at once what could only wait. Work that is under way comes first.
func (g *Gateway) admit(now Time, s *search, timeout Time) {
	g.setClock(now)
	g.countRequest()
	switch {
	case g.farewell.begun:
		g.answer(Answer{Tag: s.tag, Reason: ReasonStopping})
	case g.searches.Len() >= searchesPerDatagram*g.self.Budget || g.pacer.Waiting(pacer.Queries) >= g.self.Budget && !g.asksLittle():
		g.self.Counters.Shed++
		g.self.Warn(WarnOverBudget, netip.AddrPort{})
		g.answer(Answer{Tag: s.tag, Reason: ReasonBusy})
	default:
		s.nonce, s.lavish = g.self.Random.Uint64(), g.mayBeLavish()
		if slices.ContainsFunc(g.unanswered, func(u unanswered) bool { return u.want == s.want && (now-u.at).Abs() < 2*slowRetry }) {
			// A client's retry goes on where the last request left off, or a dead district's flanks would drown.
			s.attempts, s.copies, s.lavish, s.resumed = eagerAttempts, uint8(2+g.self.Random.IntN(4)), false, true
		}
		g.open(s, min(timeout, MaxTimeout))
	}
}

func (g *Gateway) open(s *search, timeout Time) {
	s.open, s.deadline = s.want.From, g.self.Now+timeout
	heap.Push(&g.searches, s)
	g.ask(s)
}

// advanceSearches retries or ends the searches that are due, and returns when the next is.
func (g *Gateway) advanceSearches() Time {
	for g.searches.Len() > 0 {
		switch s := g.searches.byTime[0]; {
		case s.dueAt > g.self.Now:
			return s.dueAt
		case s.deadline <= g.self.Now:
			if s.behalf == nil && s.attempts > 0 {
				g.unanswered = append(g.unanswered[max(0, len(g.unanswered)-maxUnanswered+1):], unanswered{s.want, g.self.Now})
			}
			g.giveUp(s, g.whyUnanswered(s))
		case s.hopeUntil != 0 && g.conclude(s, nil):
		case !g.retries(s):
			g.searches.schedule(s, s.deadline)
		case g.busy() && !g.asksLittle():
			// A retry would only lengthen the queue that may have held up the first try.
			g.searches.schedule(s, g.self.Now+g.hedgeAfter())
		default:
			g.countHedge()
			g.ask(s)
		}
	}
	return base.Never
}
