package route

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// awaitedPerDatagram times the budget caps the queries that wait for a receipt.
	awaitedPerDatagram = 2
	// maxFailures is how many other hops a gateway tries for one query.
	maxFailures = 4
	// longestWait is more than any receipt is waited for.
	longestWait = 15 * time.Second
)

// awaited is a query that was sent on, kept until the next hop gives a receipt.
type awaited struct {
	query    wire.Query
	to       wire.Pointer
	number   uint16
	failures uint8
	dueAt    base.Time
}

// receipts is in order of sending.
type receipts struct {
	awaited []awaited
	last    uint16
}

// relay sends a query to its next hop. If the query is careful and there is budget
// to spare, silence from that hop sends it another way one round trip later.
func (r *Router) relay(q *wire.Query, to wire.Pointer, failures uint8) { r.relayAs(q, q, to, failures) }

// relayAs sends one form of a query, and keeps the other to go on with.
func (r *Router) relayAs(kept, sent *wire.Query, to wire.Pointer, failures uint8) {
	t := &r.receipts
	if !sent.Careful || r.Replier.Busy() || len(t.awaited) >= awaitedPerDatagram*r.Self.Budget {
		r.Forward(sent, to)
		return
	}
	t.last = t.last%(1<<15-1) + 1
	a := awaited{query: *kept, to: to, number: t.last, failures: failures, dueAt: r.Self.Now + r.Pacer.Timeout(0)}
	a.query.Path, a.query.Run = slices.Clone(kept.Path), nil
	if sent.Receipt = t.last; r.Forward(sent, to) {
		t.awaited = append(t.awaited, a)
	}
	sent.Receipt = 0
}

// giveReceipt goes ahead of a queue, since its lack would have this gateway shunned and the query sent again. Behind a long one it is no use.
func (r *Router) giveReceipt(to netip.AddrPort, number uint16) {
	if !r.Replier.Busy() {
		r.Pacer.Post(pacer.Queries, to, &wire.Receipt{Number: number})
	} else if r.Pacer.Waiting(pacer.Queries) < r.Self.Budget && r.Pacer.Waiting(pacer.Notices) < r.Self.Budget/2 {
		r.Pacer.Post(pacer.Notices, to, &wire.Receipt{Number: number})
	}
}

// OnReceipt ends the wait for a hop.
func (r *Router) OnReceipt(m *wire.Receipt) {
	t := &r.receipts
	if i := slices.IndexFunc(t.awaited, func(a awaited) bool { return a.number == m.Number }); i >= 0 {
		t.awaited = slices.Delete(t.awaited, i, i+1)
	}
}

func (r *Router) advanceReceipts() base.Time {
	t := &r.receipts
	for len(t.awaited) > 0 && (t.awaited[0].dueAt <= r.Self.Now || t.awaited[0].dueAt > r.Self.Now+longestWait) {
		a := t.awaited[0]
		t.awaited = slices.Delete(t.awaited, 0, 1)
		r.missedHop(a.to)
		if a.failures < maxFailures && !r.Replier.Busy() {
			r.goAround(&a.query, a.failures+1)
		}
	}
	if len(t.awaited) == 0 {
		return base.Never
	}
	return t.awaited[0].dueAt
}

func (r *Router) goAround(q *wire.Query, failures uint8) {
	own := !q.Origin.IsValid()
	if own && !r.Home.Awaits(q.Nonce) {
		return
	}
	r.Self.Counters.Hedged++
	if q.Way == wire.ByID && failures > 1 && r.Witness.Mourning() {
		// Beside a dead district every other hop is dead too, so this is the last that is watched.
		r.scout(q)
		q.Careful = false
	}
	if own {
		r.launch(q, failures)
	} else {
		r.Handle(q, failures)
	}
}

// missedHop takes a missing receipt as a first sign of failure. Lookups touch far
// more gateways a second than probes do, so this is how most storms are noticed.
func (r *Router) missedHop(hop wire.Pointer) {
	if n := r.Table.Neighbors.At(hop); n == nil {
		r.Contacts.Distrust(hop)
	} else if r.Detector.Overdue(n) {
		r.Detector.Shun(n)
	}
}
