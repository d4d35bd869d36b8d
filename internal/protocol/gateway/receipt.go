package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxAwaited = 64
	// maxFailures is how many other hops a gateway tries for one query.
	maxFailures = 3
)

// awaited is a query that was sent on, kept until the next hop gives a receipt.
type awaited struct {
	query    wire.Query
	to       wire.Pointer
	number   uint16
	failures uint8
	dueAt    Time
}

// receipts is in order of sending.
type receipts struct {
	awaited []awaited
	last    uint16
}

// relay sends a query to its next hop. If the query is careful and there is budget
// to spare, silence from that hop sends it another way one round trip later.
func (g *Gateway) relay(q *wire.Query, to wire.Pointer, failures uint8) {
	r := &g.receipts
	// Nothing is gained by going around a query's own target, and a popular one would pay for the receipts.
	if !q.Careful || to.ID == q.Range.From || g.busy() || len(r.awaited) >= maxAwaited*g.self.Budget/base.DefaultBudget {
		g.forward(q, to)
		return
	}
	a := awaited{query: *q, to: to, failures: failures, dueAt: g.self.Now + g.pacer.Timeout(0)}
	a.query.Path = slices.Clone(q.Path)
	r.last = max(r.last+1, 1)
	a.number, q.Receipt = r.last, r.last
	if g.forward(q, to) {
		r.awaited = append(r.awaited, a)
	}
	q.Receipt = 0
}

// busy reports whether lookups are waiting for budget. Nothing optional is sent then.
func (g *Gateway) busy() bool { return g.pacer.Waiting(pacer.Queries) > g.self.Budget/4 }

func (g *Gateway) onReceipt(m *wire.Receipt) {
	r := &g.receipts
	if i := slices.IndexFunc(r.awaited, func(a awaited) bool { return a.number == m.Number }); i >= 0 {
		if s := g.searches.byNonce[r.awaited[i].query.Nonce]; s != nil {
			if s.entered = true; m.Parked {
				// More copies would only crowd the gateways that have to do the mending.
				s.attempts = max(s.attempts, eagerAttempts)
				g.searches.schedule(s, g.self.Now+mendingPollGap)
			}
		}
		r.awaited = slices.Delete(r.awaited, i, i+1)
	}
}

// advanceReceipts goes around the hops that have stayed silent, and returns when the next is due.
func (g *Gateway) advanceReceipts() Time {
	r := &g.receipts
	for len(r.awaited) > 0 && (r.awaited[0].dueAt <= g.self.Now || r.awaited[0].dueAt > g.self.Now+2*pacer.MaxRoundTrip) {
		a := r.awaited[0]
		r.awaited = slices.Delete(r.awaited, 0, 1)
		g.missedHop(a.to)
		if a.failures >= maxFailures || g.busy() {
			continue
		}
		if a.query.Origin.IsValid() {
			// Beside a dead district every other hop is dead too, so only one more is watched.
			a.query.Careful = a.failures == 0
			g.countHedge()
			g.route(&a.query, a.failures+1)
		} else if s := g.searches.byNonce[a.query.Nonce]; s != nil {
			g.countHedge()
			g.relaunch(s, &a.query, a.failures+1)
		}
	}
	if len(r.awaited) == 0 {
		return base.Never
	}
	return r.awaited[0].dueAt
}

// missedHop takes a missing receipt as a first sign of failure. Lookups touch far
// more gateways a second than probes do, so this is how most storms are noticed.
func (g *Gateway) missedHop(hop wire.Pointer) {
	if n := g.table.Neighbors.At(hop); n != nil {
		g.detector.Shun(n)
	} else {
		g.contacts.Distrust(hop)
	}
}
