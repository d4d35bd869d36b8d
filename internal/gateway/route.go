package gateway

import (
	"fernmoor.example/fernmoor/internal/skipplus"
	"fernmoor.example/fernmoor/internal/wire"
)

// maxHops backs up the rule that each hop gets strictly nearer, which already rules out loops.
const maxHops = 24

func (g *Gateway) onQuery(from *sender, q *wire.Query) {
	if q.To.ID != g.id || q.Hops >= maxHops {
		return
	}
	if q.Receipt != 0 {
		g.post(&g.queries, from.Address, &wire.Receipt{Number: q.Receipt})
		q.Receipt = 0
	}
	g.notePoll(from, q)
	if !q.Arrived {
		g.remind(from, q)
	}
	if !q.Origin.IsValid() {
		q.Origin = from.Address
	}
	q.Hops++
	if q.Trace {
		q.Path = append(q.Path[:min(len(q.Path), maxHops)], g.id)
	}
	if g.searches.byNonce[q.Nonce] != nil {
		// The query is back at its origin. Routing it on would only repeat the origin's own choice.
		if _, onward := g.nextHop(q.Range.From, 0); onward && !q.Arrived {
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
	next, ok := g.nextHop(q.Range.From, g.detour(q, failures))
	if !ok {
		next.ID = g.id
	}
	s := g.shieldFor(q, next.ID)
	if s == nil && q.Diverted && ok {
		s = g.standIn(next.ID)
	}
	if s != nil && g.divert(s, q) {
		return
	}
	// Either flank of a gap can end a query, as the other is asked in any case.
	if n := g.adjacent(sideOf(g.id, next.ID)); !ok || n != nil && n.ID == next.ID && skipplus.Between(g.id, q.Range.From, n.ID) && !q.Range.Contains(n.ID) {
		g.terminate(q)
		return
	}
	g.counters.Forwarded++
	if next.ID != q.Range.From {
		g.askLost(q)
	}
	if target := q.Range.From; next.ID != target && g.mending()[sideOf(g.id, target)] && g.territory().Contains(target) {
		// The hop is a hint of a gateway that may have died with the neighbors, so a crowd here is this flank's to stop.
		g.addHeat(q, gapCost)
	}
	// A deputy need not be nearer than its asker, so a query is diverted only once.
	q.Direct, q.Diverted = q.Direct || q.Diverted, false
	g.relay(q, next, failures)
}

// detour is how many of the best hops to pass over. Gateways that are near each other
// tend to fail together, so each failure leads further from the last.
func (g *Gateway) detour(q *wire.Query, failures uint8) int {
	if n := g.adjacent(sideOf(g.id, q.Range.From)); n != nil && skipplus.Between(g.id, q.Range.From, n.ID) {
		return 0
	}
	if failures > 0 {
		return 1<<(2*failures-2) - 1
	}
	if q.Copy > 1 && !q.Careful {
		return g.random.IntN(3)
	}
	return 0
}

// nextHop returns a known gateway that is nearer to the target than this one: the
// target itself if it is known, or else the nearest after passing over some.
func (g *Gateway) nextHop(target skipplus.ID, skip int) (next wire.Pointer, ok bool) {
	if target == g.id {
		return next, false
	}
	for pointer := range g.nearest(target) {
		if skipplus.Distance(pointer.ID, target) >= skipplus.Distance(g.id, target) {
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
	for n := range g.neighbors.outward(g.id, sideOf(g.id, target)) {
		if !n.doubted {
			return n.Pointer, skipplus.Distance(n.ID, target) < skipplus.Distance(g.id, target)
		}
	}
	return next, false
}

// launch sends a query of this gateway's own on its way.
func (g *Gateway) launch(q *wire.Query, failures uint8) {
	first, ok := g.firstHop(q.Range.From, int(q.Copy))
	if !ok {
		return
	}
	if s := g.shieldFor(q, first.ID); s == nil || !g.divert(s, q) {
		g.relay(q, first, failures)
	}
}

// firstHop returns the given choice among the ways into the overlay. They need not be
// nearer than the origin. Every third is the best; the others alternate between the sides of the target, and spread out.
func (g *Gateway) firstHop(target skipplus.ID, choice int) (first wire.Pointer, ok bool) {
	if target == g.id && choice%2 == 0 && usable(g.address.current) {
		// Even a gateway's own address is proved over the network: it may have changed unannounced.
		return wire.Pointer{ID: g.id, Address: g.address.current}, true
	}
	for first = range g.nearest(target) {
		ok = true
		break
	}
	if !ok {
		return g.anyWayIn()
	}
	if choice%3 == 0 {
		return first, true
	}
	side := sideOf(target, first.ID)
	if choice%2 == 1 {
		side = 1 - side
	}
	skip := g.random.IntN(1 << min(choice-1, 5))
	// The other side is worth its distance only if the target may be nearer to it in rank.
	walk := g.walkKnown(target, side)
	chosen, found := wire.Pointer{}, false
	for range 2 {
		for pointer, more := walk.next(); more && skip >= 0; pointer, more = walk.next() {
			if pointer.ID != first.ID {
				chosen, found, skip = pointer, true, skip-1
			}
		}
		if found {
			return chosen, true
		}
		walk = g.walkKnown(target, 1-side)
	}
	return first, true
}

// anyWayIn returns a suspect, for a gateway that knows nobody else.
func (g *Gateway) anyWayIn() (wire.Pointer, bool) {
	if len(g.neighbors) == 0 {
		return wire.Pointer{}, false
	}
	return g.neighbors[g.random.IntN(len(g.neighbors))].Pointer, true
}

// forward sends a query, and forgets it.
func (g *Gateway) forward(q *wire.Query, to wire.Pointer) bool {
	sent := *q
	sent.To = to
	if !q.Origin.IsValid() && g.busy() && g.asksLittle() {
		return g.post(&g.notices, to.Address, &sent)
	}
	return g.post(&g.queries, to.Address, &sent)
}
