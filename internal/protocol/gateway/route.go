package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxHops backs up the rule that each hop gets strictly nearer, which already rules out loops.
const maxHops = 24

func (g *Gateway) onQuery(from *session.Sender, q *wire.Query) {
	if q.To.ID != g.self.ID || q.Hops >= maxHops {
		return
	}
	if q.Receipt != 0 && !g.busy() { // it would come too late
		g.pacer.Post(pacer.Queries, from.Address, &wire.Receipt{Number: q.Receipt, Parked: g.parks(q)})
	}
	q.Receipt = 0
	if g.isRepeat(q) {
		return
	}
	if !q.Arrived {
		g.remind(from, q)
	}
	if !q.Origin.IsValid() {
		q.Origin = from.Address
	}
	q.Hops++
	if q.Trace {
		q.Path = append(q.Path[:min(len(q.Path), maxHops)], g.self.ID)
	}
	if g.searches.byNonce[q.Nonce] != nil {
		// The query is back at its origin, and starts afresh. For a second copy, the first has gone that way already.
		if _, onward := g.nextHop(q.Range.From, 0); onward && !q.Arrived && q.Copy == 1 {
			return
		}
		q.Hops, q.Path = 0, q.Path[:0]
	}
	if q.Arrived {
		g.arrive(q)
	} else {
		g.route(q, 0)
	}
}

// route takes a query one step, after some hops have failed to give a receipt for it.
func (g *Gateway) route(q *wire.Query, failures uint8) {
	target := q.Range.From
	flank := g.flankAcross(target)
	skip := 0
	if flank == nil {
		skip = g.detour(q, failures)
	}
	next, onward := g.nextHop(target, skip)
	switch {
	case !onward, flank != nil && flank.ID == next.ID && !q.Range.Contains(next.ID):
		// Either flank of a gap can end a query, as the other is asked in any case.
		g.terminate(q)
		return
	case g.intercept(q, next.ID):
		return
	case g.maySpread(q):
		g.arrive(q)
		return
	}
	g.self.Counters.Forwarded++
	if next.ID != target {
		g.askLost(q)
		if spans(g.gapOn(base.SideOf(g.self.ID, target)), q.Range) {
			// The hop is a hint of a gateway that may have died with the neighbors, so a crowd here is this flank's to stop.
			g.addHeat(q)
		}
	}
	g.relay(q, next, failures)
}

// flankAcross returns the adjacent neighbor if an id lies in the gap to it.
func (g *Gateway) flankAcross(id skipplus.ID) *overlay.Neighbor {
	if n := g.table.Adjacent(base.SideOf(g.self.ID, id)); n != nil && skipplus.Between(g.self.ID, id, n.ID) {
		return n
	}
	return nil
}

// detour is how many of the best hops to pass over. Gateways that are near each other
// tend to fail together, so each failure leads further from the last.
func (g *Gateway) detour(q *wire.Query, failures uint8) int {
	if failures > 0 {
		return 1<<(2*failures-2) - 1
	}
	if q.Copy > 1 && !q.Careful {
		return g.self.Random.IntN(3)
	}
	return 0
}

// nextHop returns a known gateway that is nearer to the target than this one: the
// target itself if it is known, or else the nearest after passing over some.
func (g *Gateway) nextHop(target skipplus.ID, skip int) (next wire.Pointer, ok bool) {
	if target == g.self.ID {
		return next, false
	}
	for pointer := range g.nearest(target) {
		if skipplus.Distance(pointer.ID, target) >= skipplus.Distance(g.self.ID, target) {
			break
		}
		next, ok = pointer, true
		if skip--; skip < 0 || pointer.ID == target {
			break
		}
	}
	if ok {
		return next, true
	}
	// A neighbor that is only slow must not make this gateway stand in for it.
	for n := range g.table.Neighbors.Outward(g.self.ID, base.SideOf(g.self.ID, target)) {
		if !n.Doubted() {
			return n.Pointer, skipplus.Distance(n.ID, target) < skipplus.Distance(g.self.ID, target)
		}
	}
	return next, false
}

// forward sends a query, and forgets it.
func (g *Gateway) forward(q *wire.Query, to wire.Pointer) bool {
	sent := *q
	sent.To, sent.Lossy = to, q.Lossy || g.lossy()
	if !q.Origin.IsValid() && g.busy() && g.asksLittle() {
		return g.pacer.Post(pacer.Notices, to.Address, &sent)
	}
	return g.postQuery(pacer.Queries, to.Address, &sent, sent.Lossy)
}
