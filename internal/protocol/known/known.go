// Package known reads the neighbors and their views as one list of the gateways
// that a query may be sent to. It holds no state of its own.
package known

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gateways are the neighbors and the hints, less the suspects and this gateway.
type Gateways struct {
	self  *base.Self
	table *overlay.Table
}

// In returns the gateways known from a table.
func In(self *base.Self, table *overlay.Table) Gateways { return Gateways{self, table} }

// walk goes outward on one side of an id.
type walk struct {
	Gateways
	side           base.Side
	neighbor, hint int
}

// walkFrom starts a walk. The id itself counts as lying on its right.
func (k Gateways) walkFrom(id skipplus.ID, side base.Side) walk {
	neighbor, _ := k.table.Neighbors.Search(id)
	back := min(side.Step(), 0)
	return walk{k, side, neighbor + back, k.table.Hints.Search(id) + back}
}

func (w *walk) next() (wire.Pointer, bool) {
	hints, step, tick := &w.table.Hints, w.side.Step(), overlay.TickOf(w.self.Now)
	for {
		var n *overlay.Neighbor
		if w.neighbor >= 0 && w.neighbor < len(w.table.Neighbors) {
			n = w.table.Neighbors[w.neighbor]
		}
		var id skipplus.ID
		switch {
		case hints.Has(w.hint) && (n == nil || base.SideOf(hints.Entries[w.hint].ID, n.ID) == w.side && hints.Entries[w.hint].ID != n.ID):
			id, n = hints.Entries[w.hint].ID, nil
		case n != nil:
			id, w.neighbor = n.ID, w.neighbor+step
		default:
			return wire.Pointer{}, false
		}
		var trusted *overlay.Hint
		for ; hints.Has(w.hint) && hints.Entries[w.hint].ID == id; w.hint += step {
			if h := &hints.Entries[w.hint]; !h.Shunned(tick) {
				trusted = h
			}
		}
		switch {
		case n != nil && !n.Suspect(w.self.Now):
			return n.Pointer, true
		case n == nil && trusted != nil && id != w.self.ID:
			return hints.Pointer(*trusted), true
		}
	}
}

// Outward yields those on one side of an id, nearest first. The id itself counts as lying on its right.
func (k Gateways) Outward(id skipplus.ID, side base.Side) iter.Seq[wire.Pointer] {
	return func(yield func(wire.Pointer) bool) {
		w := k.walkFrom(id, side)
		for pointer, ok := w.next(); ok && yield(pointer); pointer, ok = w.next() {
			continue
		}
	}
}

// Nearest yields them all, nearest to a target first.
func (k Gateways) Nearest(target skipplus.ID) iter.Seq[wire.Pointer] {
	return func(yield func(wire.Pointer) bool) {
		lower, upper := k.walkFrom(target, base.Left), k.walkFrom(target, base.Right)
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

// Find returns the one with this id.
func (k Gateways) Find(id skipplus.ID) (wire.Pointer, bool) {
	w := k.walkFrom(id, base.Right)
	pointer, ok := w.next()
	return pointer, ok && pointer.ID == id
}

// Holders yields the neighbors, suspects, the spared and the slow apart, whose views have an id.
func (k Gateways) Holders(id skipplus.ID) iter.Seq[*overlay.Neighbor] {
	return func(yield func(*overlay.Neighbor) bool) {
		for _, h := range k.table.Hints.WithID(id) {
			for _, n := range k.table.Neighbors {
				if n.Slot == h.Holder && !n.Suspect(k.self.Now) && !k.table.Spares(n.ID) && k.table.PaceOf(n.ID) == overlay.Usual && !yield(n) {
					return
				}
			}
		}
	}
}
