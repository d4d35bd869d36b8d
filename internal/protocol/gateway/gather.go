package gateway

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxPollGap bounds the time between polls.
	maxPollGap = 2 * time.Second
	// mendingPollGap leaves a flank its budget for the repair that the polls are waiting for.
	mendingPollGap = 1500 * time.Millisecond
	// waitersPerDatagram times the budget caps the queries gathered under one shield.
	waitersPerDatagram = 16
	// recentWaiters is how far back a new waiter is compared.
	recentWaiters = 16
	// pollLimit is the page size of a poll.
	pollLimit = 96
	// reportBytes is about the size of a packet with one gateway's Report.
	reportBytes = 110
	// maxRunBytes leaves room in a datagram for the rest of a Report, and for some origins to bundle it for.
	maxRunBytes = session.MaxMessageBytes * 3 / 4
)

// waiter is another gateway's query, waiting for the result of a poll.
type waiter struct {
	query  wire.Query
	ticket uint64
	until  Time
	// pollAt is when it next needs a poll: at once, or when the last one for its range is overdue.
	pollAt Time
}

func (w *waiter) isPoll() bool { return w.query.Weight > 1 }

// neverGathered holds for a poll's retry, or polls would cause polls for ever.
func neverGathered(q *wire.Query) bool { return q.Direct && q.Copy > 0 }

// waitFor is how long a gathered query is kept. By then its origin has sent another.
func (g *Gateway) waitFor(s *shield) Time {
	if s.Mending {
		return DefaultTimeout
	}
	return max(slowRetry, 2*g.hedgeAfter()) + g.pollGap(s)
}

// gathering is the queries waiting under one shield, oldest first.
type gathering struct {
	waiters []waiter
	// tickets numbers the waiters. A poll serves only those that came before it
	// began, so each answer still rests on word given after its request was made.
	tickets uint64
	// unreported is the weight of the waiters that came since the last poll.
	unreported int
	polledAt   Time
	// members is how many gateways the last poll heard from.
	members int
	// polls are the nonces of the latest polls, the newest last.
	polls [4]uint64
}

// recent returns the latest waiters.
func (g *gathering) recent() []waiter { return g.waiters[max(0, len(g.waiters)-recentWaiters):] }

// varied reports whether the latest waiters ask for many different things, as they do when a whole area is down.
func (g *gathering) varied() bool {
	asked := make([]skipplus.Range, 0, recentWaiters)
	for _, w := range g.recent() {
		if !slices.Contains(asked, w.query.Range) {
			asked = append(asked, w.query.Range)
		}
	}
	return len(asked) >= recentWaiters/4
}

func (g *Gateway) enqueue(s *shield, q *wire.Query) {
	s.unreported += int(max(q.Weight, 1))
	if slices.ContainsFunc(s.recent(), func(w waiter) bool { return w.query.Nonce == q.Nonce && w.query.Range == q.Range }) {
		return
	}
	if len(s.waiters) >= waitersPerDatagram*g.self.Budget {
		// The oldest may be about to be served, so they give way only to a poll, which stands for many.
		g.self.Counters.Shed++
		single := slices.IndexFunc(s.waiters, func(w waiter) bool { return w.query.Weight <= 1 })
		if q.Weight <= 1 || single < 0 {
			return
		}
		s.waiters = slices.Delete(s.waiters, single, single+1)
	}
	s.tickets++
	w := waiter{query: *q, ticket: s.tickets, until: g.self.Now + g.waitFor(s), pollAt: g.self.Now}
	w.query.Path = slices.Clone(q.Path)
	s.waiters = append(s.waiters, w)
}

// poll starts a search on behalf of the waiters, if one is due, and returns when the next may be.
func (g *Gateway) poll(s *shield) Time {
	for len(s.waiters) > 0 && (s.waiters[0].until <= g.self.Now || s.waiters[0].until > g.self.Now+g.waitFor(s)+DefaultTimeout) {
		s.waiters = s.waiters[1:]
	}
	if len(s.waiters) == 0 {
		s.waiters = nil
		return base.Never
	}
	every := g.pollGap(s)
	s.polledAt = min(s.polledAt, g.self.Now)
	if s.polledAt+every > g.self.Now {
		return s.polledAt + every
	}
	first := slices.IndexFunc(s.waiters, func(w waiter) bool { return w.pollAt <= g.self.Now })
	if first < 0 || g.searches.Len() >= searchesPerDatagram*g.self.Budget {
		return g.self.Now + max(every, g.self.Round)/2
	}
	want := s.waiters[first].query.Range
	overdueAt := g.self.Now + g.pacer.Timeout(0)
	if want.From != want.To {
		overdueAt = g.self.Now + g.hedgeAfter()
	}
	for i := range s.waiters {
		if w := &s.waiters[i]; want.Contains(w.query.Range.From) && w.query.Range.To <= want.To {
			w.pollAt = overdueAt
		}
	}
	search := &search{
		nonce: g.self.Random.Uint64(), want: want, limit: pollLimit, lookup: want.From == want.To,
		behalf: &behalf{shield: s, ticket: s.tickets, weight: uint16(min(s.unreported, math.MaxUint16))},
	}
	s.polledAt, s.unreported = g.self.Now, 0
	copy(s.polls[:], s.polls[1:])
	s.polls[len(s.polls)-1] = search.nonce
	g.open(search, g.waitFor(s))
	return g.self.Now + every
}

// pollGap is the least time between two polls.
func (g *Gateway) pollGap(s *shield) Time {
	gap := Time(s.PollMillis) * time.Millisecond
	switch {
	case s.Subject == g.self.ID:
		// The reports of its own polls may fill a third of the link.
		gap = max(g.self.Round/2, g.self.Round*Time(s.members*3*reportBytes)/Time(g.pacer.LinkBytes()))
	case s.Mending && s.deputy:
		gap = max(gap, mendingPollGap)
	case s.Mending:
		gap = max(gap, mendingPollGap/3)
	}
	return min(max(gap, g.self.Round/10), maxPollGap)
}

// sendPoll sends a poll one tier inward: to a deputy, or from there to the subject.
func (g *Gateway) sendPoll(s *shield, q *wire.Query) {
	if s.Subject != g.self.ID && g.divert(s, q) {
		return
	}
	q.Direct = true
	if subject, _ := g.nextHop(s.Subject, 0); subject.ID == s.Subject && s.inForce(g.self.Now) {
		g.forward(q, subject)
	} else {
		g.launch(q, 0)
	}
}

// shareWithEarlierPolls lets one poll's reports fill the holes of those before it. Later word is always fresh enough.
func (g *Gateway) shareWithEarlierPolls(s *search, m *wire.Report) {
	for _, nonce := range s.behalf.shield.polls[:max(slices.Index(s.behalf.shield.polls[:], s.nonce), 0)] {
		if earlier := g.searches.byNonce[nonce]; earlier != nil && !earlier.lookup && earlier.want == s.want {
			earlier.proof.addRun(m)
			g.conclude(earlier, nil)
		}
	}
}

// retries reports whether a poll asks again for what it misses. Only a gateway's
// newest poll of its own range does. For all others, the next poll is the retry.
func (g *Gateway) retries(s *search) bool {
	b := s.behalf
	return b == nil || b.shield.Subject == g.self.ID && b.shield.polls[len(b.shield.polls)-1] == s.nonce && s.attempts < eagerAttempts
}

// behalf is what makes a search a poll.
type behalf struct {
	shield *shield
	ticket uint64
	weight uint16
}

// serve answers the waiters whom a finished poll's proof satisfies.
func (g *Gateway) serve(s *search, profile []byte) {
	gathered := &s.behalf.shield.gathering
	gathered.members = len(s.proof)
	if s.behalf.shield.Subject != g.self.ID {
		s.behalf.shield.Mending = false // the edition that says so may never come here
	}
	for _, polls := range [...]bool{true, false} {
		gathered.waiters = slices.DeleteFunc(gathered.waiters, func(w waiter) bool {
			return w.isPoll() == polls && w.ticket <= s.behalf.ticket && g.satisfy(&w.query, s, profile)
		})
	}
	g.narrow(s.behalf.shield, s.proof)
}

// narrow ends another's gap at the nearest gateway that a poll has found inside it.
func (g *Gateway) narrow(s *shield, found proof) {
	inside := found.within(s.Topic)
	if !s.Gap || s.Subject == g.self.ID || len(inside) == 0 {
		return
	}
	if s.side() == base.Right {
		s.Topic.To = inside[0].ID
	} else {
		s.Topic.From = inside[len(inside)-1].ID
	}
	g.releaseUncovered(s)
}

// releaseUncovered sends on the queries for ids that have left a gap. Polls for them would use up the turns of the rest.
func (g *Gateway) releaseUncovered(s *shield) {
	var released []wire.Query
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		covered := s.covers(&w.query)
		if !covered && w.query.Hops > 0 { // one of its own could end a search that is being worked on
			released = append(released, w.query)
		}
		return !covered
	})
	for _, q := range released {
		if g.busy() {
			return
		}
		q.Diverted = g.covering(&q) != nil
		q.Direct = !q.Diverted
		g.route(&q, 0)
	}
}

// satisfy answers one query from a poll's proof, if that is enough.
func (g *Gateway) satisfy(q *wire.Query, s *search, profile []byte) bool {
	proved, whole := s.proof.provedPart(q.Range)
	if !whole && (q.Range != s.want || len(s.proof.within(proved)) < s.limit) {
		return false
	}
	if q.Lookup && len(s.proof.within(proved)) > 0 && q.Range != s.want {
		return false // it wants a profile that this poll did not fetch
	}
	g.relayProof(q, s.proof.around(proved), !whole, profile)
	return true
}

// relayProof sends a run of witnesses to a query's origin, in as many reports as it takes.
func (g *Gateway) relayProof(q *wire.Query, run proof, cut bool, profile []byte) {
	m, to := &wire.Report{}, askerOf(q)
	to.Hops++
	if q.Range.From == q.Range.To && len(run) == 1 {
		if q.Lookup {
			m.Profile = profile
		}
		if q.Trace {
			to.Path = slices.Concat(q.Path, []skipplus.ID{run[0].ID})
		}
	}
	for {
		m.Run = m.Run[:0]
		for room := maxRunBytes; len(m.Run) < len(run) && room >= wire.MaxPointerBytes; {
			pointer := run[len(m.Run)].Pointer
			if pointer.ID == g.self.ID {
				pointer.Address = q.To.Address // only this query proves where it found this gateway
			}
			room -= pointer.BytesAfter(m.Run)
			m.Run = append(m.Run, pointer)
		}
		last := len(m.Run) - 1
		m.Left, m.Right, m.Cut = run[0].left, run[last].right, cut && last == len(run)-1
		g.reply(m, to)
		if run = run[last+1:]; len(run) == 0 {
			return
		}
	}
}
