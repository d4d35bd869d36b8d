package gateway

import (
	"container/heap"
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/skipplus"
	"fernmoor.example/fernmoor/internal/wire"
)

const (
	// searchesPerDatagram times the budget caps the requests in flight.
	searchesPerDatagram = 32
	// waveQuota is how many known gateways one Query is spread over.
	waveQuota = 56
	// maxHolesAsked bounds the queries that one retry sends.
	maxHolesAsked = 8
	// eagerAttempts follow each other closely. Later ones come every slowRetry.
	eagerAttempts = 3
	slowRetry     = time.Second
	// lavishLoad is the rate of own requests, in budgets, up to which each is sent twice and with receipts.
	lavishLoad = 0.06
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
	g.requests.add(now, 1)
	switch {
	case g.farewell.begun:
		g.answer(Answer{Tag: s.tag, Reason: ReasonStopping})
	case g.searches.Len() >= searchesPerDatagram*g.config.Budget || g.queries.len() >= g.config.Budget && !g.asksLittle():
		g.counters.Shed++
		g.warn(WarnOverBudget, netip.AddrPort{})
		g.answer(Answer{Tag: s.tag, Reason: ReasonBusy})
	default:
		s.nonce, s.lavish = g.random.Uint64(), g.budgets(&g.requests) <= lavishLoad && !g.busy() && now >= g.liveness.distrustUntil
		if slices.ContainsFunc(g.unanswered, func(u unanswered) bool { return u.want == s.want && (now-u.at).Abs() < 2*slowRetry }) {
			// A client's retry goes on where the last request left off, or a dead district's flanks would drown.
			s.attempts, s.copies, s.lavish = eagerAttempts, 2, false
		}
		g.open(s, min(timeout, MaxTimeout))
	}
}

func (g *Gateway) open(s *search, timeout Time) {
	s.open, s.deadline = s.want.From, g.now+timeout
	heap.Push(&g.searches, s)
	g.ask(s)
}

// advanceSearches retries or ends the searches that are due, and returns when the next is.
func (g *Gateway) advanceSearches() Time {
	for g.searches.Len() > 0 {
		switch s := g.searches.byTime[0]; {
		case s.dueAt > g.now:
			return s.dueAt
		case s.deadline <= g.now:
			if s.behalf == nil {
				g.unanswered = append(g.unanswered[max(0, len(g.unanswered)-maxUnanswered+1):], unanswered{s.want, g.now})
			}
			g.giveUp(s, g.whyUnanswered(s))
		case s.hopeUntil != 0 && g.conclude(s, nil):
		case !g.retries(s):
			g.searches.schedule(s, s.deadline)
		case g.busy() && !g.asksLittle():
			// A retry would only lengthen the queue that may have held up the first try.
			g.searches.schedule(s, g.now+g.hedgeAfter())
		default:
			g.counters.Hedged++
			g.ask(s)
		}
	}
	return never
}

// asksLittle reports whether this gateway's own few requests go ahead of others'. On a slow link, those could shut them out for good.
func (g *Gateway) asksLittle() bool { return g.gate.link.slowed() && g.searches.Len() < MinBudget }

// hedgeAfter is a little longer than nearly all queries take that meet no loss.
func (g *Gateway) hedgeAfter() Time { return g.timing.timeout(0) + 7*g.timing.roundTrip()/2 }

// ask sends a query for each hole in the proof.
func (g *Gateway) ask(s *search) {
	holes, copies, wait := maxHolesAsked, 1, g.hedgeAfter()
	if s.attempts > 0 {
		s.copies = max(s.copies, 2)
	}
	switch {
	case len(g.neighbors) == 0 && s.want.From != g.id:
		g.searches.schedule(s, g.now+g.timing.floor)
		return
	case s.attempts >= eagerAttempts:
		// All holes must close, so watching the first two is enough.
		holes, wait = 2, max(wait, g.jitter(slowRetry))
	case s.lavish && (s.attempts == 0 || !s.lookup && s.attempts == 1 && len(s.proof) > 0):
		copies = 2
	}
	if !s.lookup && len(s.proof) == 0 {
		wait += 3 * g.timing.roundTrip() // a popular range takes that much longer
	}
	g.searches.schedule(s, g.now+wait)
	s.attempts++
	// Collected first, since a poll of this gateway's own range reports into the proof at once.
	var open []skipplus.Range
	for hole := range s.proof.holes(skipplus.Range{From: s.open, To: s.want.To}) {
		if open = append(open, hole); len(open) == holes {
			break
		}
	}
	for _, hole := range open {
		g.askFor(s, hole, copies)
	}
}

// askFor sends a query for one hole, unless the page is full before it.
func (g *Gateway) askFor(s *search, hole skipplus.Range, copies int) {
	before := len(s.proof.within(skipplus.Range{From: s.want.From, To: hole.From}))
	if before >= s.limit {
		return
	}
	if len(s.proof) > 0 {
		s.copies = max(s.copies, 2) // only the first two copies are told apart from retries
	}
	for range copies {
		q := &wire.Query{
			Nonce: s.nonce, Range: hole, Quota: uint8(min(s.limit-before, waveQuota)), Copy: s.copies,
			Low: true, High: true, Lookup: s.lookup, Trace: s.trace,
			Careful: s.lavish && s.copies == 0,
		}
		s.copies = min(s.copies, math.MaxUint8-1) + 1
		if b := s.behalf; b != nil {
			q.Weight, b.weight = b.weight, 0
			q.Direct = b.shield.deputy || !b.shield.Swamped || b.shield.Subject == g.id
		}
		g.sendOwn(s, q)
	}
}

// sendOwn starts a query at a witness beside its hole if there is one, since that saves the routing.
func (g *Gateway) sendOwn(s *search, q *wire.Query) {
	i, _ := s.proof.search(q.Range.From)
	if q.Copy%2 == 0 || i == len(s.proof) {
		i--
	}
	switch b := s.behalf; {
	case b != nil && b.shield.Subject == g.id && len(s.proof) == 0:
		q.To, q.Origin = wire.Pointer{ID: g.id, Address: g.address.current}, g.address.current
		g.arrive(q)
	case i >= 0 && s.proof[i].ID != g.id && !s.lookup && s.attempts <= eagerAttempts:
		g.forward(q, s.proof[i].Pointer)
	case b != nil && q.Direct && g.knows(b.shield.Subject):
		subject, _ := g.nextHop(b.shield.Subject, 0)
		g.forward(q, subject)
	default:
		g.launch(q, 0)
	}
}
