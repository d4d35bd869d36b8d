package gateway

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// knownWalk goes outward on one side of an id over the gateways that queries may
// be sent to: the neighbors and the hints, less the suspects and this gateway.
type knownWalk struct {
	g              *Gateway
	side           side
	neighbor, hint int
}

// walkKnown starts a walk. The id itself counts as lying on its right.
func (g *Gateway) walkKnown(id skipplus.ID, side side) knownWalk {
	neighbor, _ := g.neighbors.search(id)
	back := min(side.step(), 0)
	return knownWalk{g: g, side: side, neighbor: neighbor + back, hint: g.hints.search(id) + back}
}

func (w *knownWalk) next() (wire.Pointer, bool) {
	g, step, now := w.g, w.side.step(), tickOf(w.g.now)
	for {
		var n *neighbor
		if w.neighbor >= 0 && w.neighbor < len(g.neighbors) {
			n = g.neighbors[w.neighbor]
		}
		var id skipplus.ID
		switch {
		case g.hints.has(w.hint) && (n == nil || sideOf(g.hints.entries[w.hint].id, n.ID) == w.side && g.hints.entries[w.hint].id != n.ID):
			id, n = g.hints.entries[w.hint].id, nil
		case n != nil:
			id, w.neighbor = n.ID, w.neighbor+step
		default:
			return wire.Pointer{}, false
		}
		var trusted *hint
		for ; g.hints.has(w.hint) && g.hints.entries[w.hint].id == id; w.hint += step {
			if h := &g.hints.entries[w.hint]; !h.shunned(now) {
				trusted = h
			}
		}
		switch {
		case n != nil && !n.suspect(g.now):
			return n.Pointer, true
		case n == nil && trusted != nil && id != g.id:
			return g.hints.pointer(*trusted), true
		}
	}
}

// suspect reports whether queries should avoid a neighbor: sooner than it is doubted, as that costs little.
func (n *neighbor) suspect(now Time) bool {
	return n.doubted || n.boot == 0 && !n.confirmed || n.challenge.tries > 1 || n.challenge.open() && now < n.shunnedUntil
}

// nearest yields the known gateways, nearest to a target first.
func (g *Gateway) nearest(target skipplus.ID) iter.Seq[wire.Pointer] {
	return func(yield func(wire.Pointer) bool) {
		lower, upper := g.walkKnown(target, left), g.walkKnown(target, right)
		low, hasLow := lower.next()
		high, hasHigh := upper.next()
		for hasLow || hasHigh {
			if hasHigh && (!hasLow || high.ID-target <= target-low.ID) {
				if !yield(high) {
					return
				}
				high, hasHigh = upper.next()
			} else {
				if !yield(low) {
					return
				}
				low, hasLow = lower.next()
			}
		}
	}
}

// knownIn returns, in order, the first gateways known inside a range.
func (g *Gateway) knownIn(r skipplus.Range, most int) (known []wire.Pointer) {
	walk := g.walkKnown(r.From, right)
	for pointer, ok := walk.next(); ok && pointer.ID <= r.To && len(known) < most; pointer, ok = walk.next() {
		known = append(known, pointer)
	}
	return known
}

// knows reports whether queries may be sent to a gateway.
func (g *Gateway) knows(id skipplus.ID) bool {
	walk := g.walkKnown(id, right)
	pointer, ok := walk.next()
	return ok && pointer.ID == id
}
