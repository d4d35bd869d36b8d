package gateway

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// knownWalk goes outward on one side of an id over the gateways that queries may
// be sent to: the neighbors and the hints, less the suspects and this gateway.
type knownWalk struct {
	g              *Gateway
	side           base.Side
	neighbor, hint int
}

// walkKnown starts a walk. The id itself counts as lying on its right.
func (g *Gateway) walkKnown(id skipplus.ID, side base.Side) knownWalk {
	neighbor, _ := g.table.Neighbors.Search(id)
	back := min(side.Step(), 0)
	return knownWalk{g: g, side: side, neighbor: neighbor + back, hint: g.table.Hints.Search(id) + back}
}

func (w *knownWalk) next() (wire.Pointer, bool) {
	g, step, now := w.g, w.side.Step(), overlay.TickOf(w.g.self.Now)
	for {
		var n *overlay.Neighbor
		if w.neighbor >= 0 && w.neighbor < len(g.table.Neighbors) {
			n = g.table.Neighbors[w.neighbor]
		}
		var id skipplus.ID
		switch {
		case g.table.Hints.Has(w.hint) && (n == nil || base.SideOf(g.table.Hints.Entries[w.hint].ID, n.ID) == w.side && g.table.Hints.Entries[w.hint].ID != n.ID):
			id, n = g.table.Hints.Entries[w.hint].ID, nil
		case n != nil:
			id, w.neighbor = n.ID, w.neighbor+step
		default:
			return wire.Pointer{}, false
		}
		var trusted *overlay.Hint
		for ; g.table.Hints.Has(w.hint) && g.table.Hints.Entries[w.hint].ID == id; w.hint += step {
			if h := &g.table.Hints.Entries[w.hint]; !h.Shunned(now) {
				trusted = h
			}
		}
		switch {
		case n != nil && !n.Suspect(g.self.Now):
			return n.Pointer, true
		case n == nil && trusted != nil && id != g.self.ID:
			return g.table.Hints.Pointer(*trusted), true
		}
	}
}

// nearest yields the known gateways, nearest to a target first.
func (g *Gateway) nearest(target skipplus.ID) iter.Seq[wire.Pointer] {
	return func(yield func(wire.Pointer) bool) {
		lower, upper := g.walkKnown(target, base.Left), g.walkKnown(target, base.Right)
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
	walk := g.walkKnown(r.From, base.Right)
	for pointer, ok := walk.next(); ok && pointer.ID <= r.To && len(known) < most; pointer, ok = walk.next() {
		known = append(known, pointer)
	}
	return known
}

// knows reports whether queries may be sent to a gateway.
func (g *Gateway) knows(id skipplus.ID) bool {
	walk := g.walkKnown(id, base.Right)
	pointer, ok := walk.next()
	return ok && pointer.ID == id
}
