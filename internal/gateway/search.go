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
	slowRetry     = time.Second
	// maxEagerCopies bounds how a lookup multiplies when its first hops are dead.
	maxEagerCopies = 10
	// lavishLoad is the rate of own requests, in budgets, up to which each is sent twice and with receipts.
	lavishLoad = 0.15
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
			if s.behalf == nil && s.attempts > 0 {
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
func (g *Gateway) hedgeAfter() Time { return g.timing.timeout(0) + Time(hedgeTrips*float64(g.timing.roundTrip())) }

var eagerAttempts = int(knob("eager", 3))
var carefulAttempts = int(knob("careful", 1))
var deputyReceipts = knob("dr", 0)
var reenter = knob("reenter", 0) > 0
var oneHedge = knob("onehedge", 0) > 0
var waveRounds = knob("wave", 3)
var slowSingle = knob("slowsingle", 1) > 0
var hedgeTrips = knob("hedge", 2.25)
var firstCopies = int(knob("copies", 2))
var stormCopies = int(knob("scopies", 2))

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
	case s.attempts >= eagerAttempts || s.lookup && len(s.proof) > 0 && s.attempts >= 2:
		// All holes must close, so watching the first two is enough.
		holes, wait = 2, max(wait, g.jitter(slowRetry))
	case s.lavish && s.lookup && s.attempts == 0 && g.inStorm():
		copies = stormCopies
	case s.lavish && s.lookup && s.attempts == 0:
		copies = firstCopies
	case s.lookup && s.entered && oneHedge:
	case !s.lookup && g.gate.budget() < g.config.Budget && slowSingle:
	case s.lavish && (s.attempts == 0 || s.attempts == 1 && s.lookup == (len(s.proof) == 0)):
		copies = 2
	}
	if !s.lookup && len(s.proof) == 0 {
		wait += 4 * g.timing.roundTrip() // a popular range takes that much longer
	}
	g.searches.schedule(s, g.now+wait)
	s.attempts, s.entered = s.attempts+1, s.entered && !reenter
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
		careful := s.lavish && (s.copies == 0 || s.lookup && s.attempts <= carefulAttempts && (s.attempts == 1 || len(s.proof) == 0))
		q := &wire.Query{
			Nonce: s.nonce, Range: hole, Quota: uint8(min(s.limit-before, g.waveSize())), Copy: s.nextCopy(),
			Low: true, High: true, Lookup: s.lookup, Trace: s.trace,
			Careful: careful,
		}
		if b := s.behalf; b != nil {
			q.Weight, b.weight = b.weight, 0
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
	case b != nil:
		g.sendPoll(b.shield, q)
	default:
		g.launch(q, 0)
	}
}

// relaunch replaces a query whose first hop stayed silent, and is shunned by now.
// One dead hop makes more likely, so a lookup is replaced by two.
func (g *Gateway) relaunch(s *search, q *wire.Query, failures uint8) {
	g.launch(q, failures)
	if s.lookup && !s.entered && s.copies < maxEagerCopies {
		s.copies = max(s.copies, 2)
		q.Copy = s.nextCopy()
		g.launch(q, failures)
	}
}

func (s *search) nextCopy() uint8 {
	s.copies++
	if s.copies == 0 {
		s.copies = math.MaxUint8 / 2
	}
	return s.copies - 1
}

// waveSize keeps the reports of one wave within what the link's queue holds.
func (g *Gateway) waveSize() int { return min(max(int(waveRounds*float64(g.gate.linkBytes()))/reportBytes, fanOut), waveQuota) }
