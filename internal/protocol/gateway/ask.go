package gateway

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// waveQuota is how many known gateways one Query is spread over.
	waveQuota = 56
	// maxHolesAsked bounds the queries that one retry sends.
	maxHolesAsked = 8
	// eagerAttempts follow each other closely. Later ones come every slowRetry.
	eagerAttempts = 3
	slowRetry     = time.Second
	// retryPerGateway spaces the queries of a client's retry.
	retryPerGateway = 200 * time.Microsecond
	// maxEagerCopies bounds how a lookup multiplies when its first hops are dead.
	maxEagerCopies = 10
)

// hedgeAfter is a little longer than nearly all queries take that meet no loss.
func (g *Gateway) hedgeAfter() Time { return g.pacer.Timeout(0) + 9*g.pacer.RoundTrip()/4 }

// ask sends a query for each hole in the proof.
func (g *Gateway) ask(s *search) {
	if len(g.table.Neighbors) == 0 && s.want.From != g.self.ID {
		g.searches.schedule(s, g.self.Now+g.self.Round)
		return
	}
	holes, copies, wait := maxHolesAsked, g.copiesFor(s), g.hedgeAfter()
	if s.attempts >= eagerAttempts || s.lookup && len(s.proof) > 0 && s.attempts > 1 {
		// It is waiting for a repair, most likely. All holes must close, so watching the first two is enough.
		holes, wait = 2, max(wait, g.self.Jitter(slowRetry))
	}
	if s.resumed && s.lookup {
		// Those who wait for one gap grow with the fleet, and the gateways beside it that they all ask do not.
		wait = max(wait, min(Time(g.table.FleetSize())*retryPerGateway, DefaultTimeout))
	}
	if !s.lookup && len(s.proof) == 0 {
		wait += 4 * g.pacer.RoundTrip() // a popular range takes that much longer
	}
	g.searches.schedule(s, g.self.Now+wait)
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

// copiesFor returns how many ways each query of the next attempt takes.
func (g *Gateway) copiesFor(s *search) int {
	heard := len(s.proof) > 0
	switch {
	case !s.lavish, s.attempts > 1:
		return 1
	case s.lookup && heard:
		return 1 // a flank has answered, so the way there is not the trouble
	case !s.lookup && (s.attempts == 1 && !heard || g.pacer.OnSlowLink()):
		return 1 // it may only be slow, and the reports of a whole range are many
	}
	return 2
}

// askFor sends a query for one hole, unless the page is full before it.
func (g *Gateway) askFor(s *search, hole skipplus.Range, copies int) {
	before := len(s.proof.within(skipplus.Range{From: s.want.From, To: hole.From}))
	if before >= s.limit {
		return
	}
	for range copies {
		q := &wire.Query{
			Nonce: s.nonce, Range: hole, Quota: uint8(min(s.limit-before, g.waveSize())),
			Low: true, High: true, Lookup: s.lookup, Trace: s.trace,
		}
		q.Copy = s.nextCopy()
		q.Careful = s.lavish && (q.Copy == 0 || s.lookup && s.attempts == 1)
		if b := s.behalf; b != nil {
			// A poll is one wave, as the next poll would begin before a second could.
			q.Weight, q.Quota, b.weight = b.weight, pollLimit, 0
			q.Direct = q.Copy > 0
		}
		g.sendOwn(s, q)
	}
}

// waveSize keeps the reports of one wave within what the link and its queue take in three rounds.
func (g *Gateway) waveSize() int {
	return min(max(3*g.pacer.LinkBytes()/reportBytes, fanOut), waveQuota)
}

func (s *search) nextCopy() uint8 {
	next := s.copies
	if s.copies++; s.copies == 0 {
		s.copies = math.MaxUint8 / 2
	}
	return next
}

// sendOwn starts a query at a witness beside its hole if there is one, since that saves the routing.
func (g *Gateway) sendOwn(s *search, q *wire.Query) {
	i, _ := s.proof.search(q.Range.From)
	if q.Copy%2 == 0 || i == len(s.proof) {
		i--
	}
	switch b := s.behalf; {
	case b != nil && b.shield.Subject == g.self.ID && len(s.proof) == 0:
		q.To, q.Origin = wire.Pointer{ID: g.self.ID, Address: g.port.Address()}, g.port.Address()
		g.arrive(q)
	case i >= 0 && s.proof[i].ID != g.self.ID && !s.lookup && s.attempts <= eagerAttempts:
		g.forward(q, s.proof[i].Pointer)
	case b != nil:
		g.sendPoll(b.shield, q)
	default:
		g.launch(q, 0)
	}
}

// relaunch replaces a query whose first hop stayed silent, and is shunned by now.
// While no copy of a lookup has got in, much of what is known here may be dead, so two replace it.
func (g *Gateway) relaunch(s *search, q *wire.Query, failures uint8) {
	g.launch(q, failures)
	if s.lookup && !s.entered && s.copies < maxEagerCopies {
		q.Copy = s.nextCopy()
		g.launch(q, failures)
	}
}
