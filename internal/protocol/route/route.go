// Package route takes each query one step further, or answers it.
//
// A query about one gateway goes by bits, to its kin. They are its neighbors, so they reach
// it if it lives and can speak for it if it does not, and they lie all over the line. A range,
// or an id that no kin has heard of, goes by id to its place, where members and flanks report.
package route

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

const (
	// maxHops backs up the rule that each hop of a way gets strictly nearer, which already rules out loops.
	maxHops = 24
	// repeatsKept is plenty, since a repeat leaves right behind the first.
	repeatsKept = 16
)

// Crowds keeps popular gateways from being swamped.
type Crowds interface {
	// Intercept is asked before a query is sent on to a hop, and reports whether it has taken the query instead.
	Intercept(q *wire.Query, hop skipplus.ID) bool
	// Ending is told of a query whose way along the line ends here, and Unheard of a lookup whose way by bits
	// does, with no word of its subject. Each reports whether it has taken the query. Count is told of the others that end here.
	Ending(q *wire.Query) bool
	Unheard(q *wire.Query) bool
	Count(q *wire.Query)
	// OnDiverted takes a query that was sent to this gateway as a deputy.
	OnDiverted(q *wire.Query)
	// Collect takes a query for a range whose home this gateway is.
	Collect(q *wire.Query)
	// Ranged counts the datagrams sent for a search of a range.
	Ranged(nonce uint64, datagrams int)
	// Crowded reports that many search the same range as a query, and Tired that this gateway should open no more.
	Crowded(q *wire.Query) bool
	Tired() bool
}

// Searches are those that this gateway runs.
type Searches interface {
	// Adopt searches a query's range for its origin, and reports false if there is no room.
	Adopt(q *wire.Query, origin reply.Asker) bool
}

// Parts are the layers that routing works with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Detector *detector.Detector
	Contacts *contact.Contacts
	Claims   *claims.Claims
	Witness  *witness.Witness
	Replier  *reply.Replier
	Home     reply.Home
	Crowds   Crowds
	Searches Searches
	// Profile is returned with each answer to a lookup of this gateway.
	Profile []byte
}

// Router handles the queries that pass this gateway.
type Router struct {
	Parts
	known known.Gateways
	pace  pace
	// lastHop sent the query that is being handled, if it has just arrived.
	lastHop  netip.AddrPort
	receipts receipts
	parked   parking
	repeats  []queryKey
	// strangers counts the first copies that came for an id that is not known here.
	strangers base.Rate
}

// New returns a router with no query in hand.
func New(parts Parts) Router {
	return Router{Parts: parts, known: known.In(parts.Self, parts.Table), pace: pace{parts.Self, parts.Pacer, parts.Detector}}
}

// OnQuery takes in a query.
func (r *Router) OnQuery(from *session.Sender, q *wire.Query) {
	if q.To.ID != r.Self.ID || q.Hops >= maxHops {
		return
	}
	if r.pace.strapped(q) {
		if q.Careful && q.Receipt != 0 && q.Subject != r.Self.ID && !q.Range.Contains(r.Self.ID) {
			return // its sender goes around
		}
		q.Receipt, q.Detour = 0, false
	}
	if q.Receipt != 0 {
		r.giveReceipt(from.Address, q.Receipt)
	}
	if q.Receipt = 0; r.isRepeat(q) {
		return
	}
	if !q.Origin.IsValid() {
		q.Origin = from.Address
	}
	if q.Lookup && q.Hops > 0 {
		q.Pass(from.ID)
	}
	if q.Hops++; q.Trace {
		q.Path = append(q.Path[:min(len(q.Path), maxHops)], r.Self.ID)
		if q.Doubt && !r.Replier.Busy() {
			r.Pacer.Post(pacer.Queries, q.Origin, &wire.Progress{Nonce: q.Nonce, Path: q.Path})
		}
	}
	if r.Home.Awaits(q.Nonce) {
		q.Hops, q.Passed, q.Path = 0, 0, q.Path[:0] // it is back at its origin, and starts afresh
	}
	if q.Diverted {
		r.Crowds.OnDiverted(q)
		return
	}
	r.lastHop = from.Address
	r.Handle(q, 0)
	r.lastHop = netip.AddrPort{}
}

// Handle takes a query one step, after some hops have failed to give a receipt for it.
func (r *Router) Handle(q *wire.Query, failures uint8) {
	switch q.Way {
	case wire.ByBits, wire.Referred:
		r.seek(q, failures)
	case wire.ByID:
		r.follow(q, failures)
	case wire.Beside, wire.Muster, wire.Along:
		r.cover(q)
	}
}

// queryKey tells a query from all others but its repeat.
type queryKey struct {
	nonce      uint64
	subject    skipplus.ID
	copy, hops uint8
}

// isRepeat reports whether a query that was sent twice has been here already.
func (r *Router) isRepeat(q *wire.Query) bool {
	key := queryKey{q.Nonce, q.Subject, q.Copy, q.Hops}
	if r.pace.strapped(q) && q.Subject == r.Self.ID {
		key.copy, key.hops = q.Copy/4, 0 // one answer must do for the copies that come together
	} else if !q.Lossy && !opensRange(q) {
		return false
	}
	if slices.Contains(r.repeats, key) {
		return true
	}
	r.repeats = append(r.repeats[max(0, len(r.repeats)-repeatsKept+1):], key)
	return false
}

// Forward sends a query, and forgets it. It reports false if the query was shed.
func (r *Router) Forward(q *wire.Query, to wire.Pointer) bool {
	if r.standIn(q, to) {
		return false
	}
	sent := *q
	sent.To, sent.Lossy = to, q.Lossy || r.Replier.Lossy()
	if q.Direct && q.Lookup {
		sent.Lossy = false // polls are paced to fill most of their subject's link, and the next makes up for a lost one
	}
	if !q.Origin.IsValid() {
		sent.Cost = wire.InPaceUnits(r.Pacer.Cost())
	}
	if (!q.Origin.IsValid() || q.Direct) && r.Replier.Busy() && r.Pacer.Waiting(pacer.Notices) < r.Self.Budget {
		// A poll stands for many, and this gateway's own few queries could be shut out for good by others'.
		return r.Pacer.Post(pacer.Notices, to.Address, &sent)
	}
	// All of a range waits for its first query, which is a small part of its bytes.
	return r.Replier.Post(pacer.Queries, to.Address, &sent, sent.Lossy || opensRange(q) && q.Careful && q.Hops == 0)
}

// answer sends a report to a query's origin.
func (r *Router) answer(q *wire.Query, m *wire.Report) {
	m.Pace, m.Crowded = wire.InPaceUnits(r.Pacer.RoundTrip()), r.Crowds.Crowded(q)
	if (q.Canvass || m.Dark && !q.Direct) && !r.pace.strapped(q) {
		m.Near = r.near(q)
	}
	r.Replier.Reply(m, reply.AskerOf(q, r.lastHop))
}

// near returns the ids that the origin of a query may go on to ask about.
func (r *Router) near(q *wire.Query) []skipplus.ID {
	if !q.Arrival {
		return r.Witness.Near(q.Range)
	}
	ids := r.Witness.Buried(q.Range)
	for _, side := range base.BothSides {
		if id, ok := r.Claims.Grave(side); ok {
			ids = append(ids, id) // this gateway may be too young to hold the obituary
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Advance goes around the hops that have stayed silent, and returns when it is next needed.
func (r *Router) Advance() base.Time {
	r.parked.dropOverdue(r.Self.Now)
	return r.advanceReceipts()
}

// Scramble sets all state to junk.
func (r *Router) Scramble(s base.Scrambler) {
	r.lastHop, r.repeats = s.Pointer().Address, []queryKey{{nonce: s.Uint64(), subject: s.Pointer().ID, copy: uint8(s.Uint32()), hops: uint8(s.Uint32())}}
	r.receipts.last, r.strangers = uint16(s.Uint32()), s.Rate()
	for range 1 + s.IntN(3) {
		q := wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Nonce: s.Uint64(), Way: wire.Way(s.IntN(6)), Range: s.Range(), Subject: s.Pointer().ID, Careful: s.Flag()}
		r.receipts.awaited = append(r.receipts.awaited, awaited{query: q, to: s.Pointer(), number: uint16(s.Uint32()), failures: uint8(s.Uint32()), dueAt: s.Time()})
		r.parked = append(r.parked, parked{subject: q.Subject, asker: reply.AskerOf(&q, r.lastHop), until: s.Time()})
	}
}
