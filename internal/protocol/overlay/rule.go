package overlay

import (
	"iter"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Rule is the self-stabilizing rule, as one gateway applies it. Its methods are pure
// functions of the neighbors and their views: it has no clock and no chance, and changes nothing.
//
//   - A pointer that it Wants is challenged, and its echo makes it a neighbor.
//   - The neighbors that are then Displaced are held as candidates.
//   - A held candidate that it does not want goes to its Heir.
//   - The hints that it Picks become candidates.
//   - A stranger that calls is sent its Referrals.
//
// Those steps reach SKIP+ in any order, so a caller may put any of them off for a while, but must leave none out.
type Rule struct {
	id        skipplus.ID
	bits      skipplus.Bits
	network   string
	neighbors Neighbors
	hints     *Hints
}

// Wants reports whether the stable set would take a gateway, or has it.
func (r Rule) Wants(id skipplus.ID, bits skipplus.Bits) bool {
	walk := skipplus.NewWalk(r.bits)
	for n := range r.neighbors.Outward(r.id, base.SideOf(r.id, id)) {
		if !skipplus.Between(r.id, n.ID, id) {
			break
		}
		// The nearest few neighbors rule out most gateways.
		if n.selectedBy(&walk); !walk.Wants(bits) {
			return false
		}
	}
	return true
}

// Displaced returns the neighbors on one side that SKIP+ no longer selects. One presumed dead stays for its verdict.
func (r Rule) Displaced(side base.Side) (displaced []*Neighbor) {
	walk := skipplus.NewWalk(r.bits)
	for n := range r.neighbors.Outward(r.id, side) {
		if !n.selectedBy(&walk) && !n.PresumedDead() {
			displaced = append(displaced, n)
		}
	}
	return displaced
}

// Heir returns the neighbor to hand a pointer to, or nil if there is none yet.
//
// It lies strictly between this gateway and the pointer. An edge is so replaced
// by two shorter ones, which is why hand-offs at the same moment cannot cut the
// overlay, and why each pointer comes to rest.
func (r Rule) Heir(id skipplus.ID) *Neighbor {
	var nearest *Neighbor
	holders := r.hints.WithID(id)
	for n := range r.neighbors.Outward(id, base.SideOf(id, r.id)) {
		if !skipplus.Between(r.id, n.ID, id) {
			break
		}
		if !n.answers() {
			continue
		}
		if nearest == nil {
			nearest = n
		}
		if len(holders) == 0 {
			break
		}
		// With a neighbor that has the pointer already, its journey ends at once.
		for i := range holders {
			if holders[i].Holder == n.Slot {
				return n
			}
		}
	}
	return nearest
}

// Picks shows take, nearest first, the hints on one side that SKIP+ selects from the neighbors and their views
// together. That does the work of the published rule that introduces all neighbors to each other.
//
// take reports whether the hint can be counted on. If not, the rule also picks those that it would displace.
func (r Rule) Picks(side base.Side, take func(*Hint) bool) {
	s, taken := r.Selector(side), r.id
	entries, step, top, most := r.hints.Entries, side.Step(), TopBits(r.bits), TopBits(s.Spread())
	// held is the last hint that was found to be a neighbor's own pointer. Many views have each of those.
	var held *Hint
	for i := r.hints.Beside(r.id, side); i >= 0 && i < len(entries); i += step {
		h := &entries[i]
		if h.TopBits^top > most && h.ID != taken || held != nil && h.ID == held.ID && h.address == held.address {
			continue
		}
		n, bits := s.MoveTo(h.ID), r.bitsOf(h)
		most = TopBits(s.Spread())
		switch {
		case h.ID != taken && !s.Wants(bits):
		case n != nil && n.Address == r.hints.Pointer(*h).Address:
			held = h
		case take(h) && n == nil:
			s.Pass(bits)
			taken = h.ID
		}
	}
}

// bitsOf returns bits that share as many levels with this gateway's as the hint's true bits do.
func (r Rule) bitsOf(h *Hint) skipplus.Bits {
	if h.TopBits == TopBits(r.bits) {
		return skipplus.BitsOf(r.network, h.ID)
	}
	return skipplus.Bits(h.TopBits) << 48
}

// Referrals yields the neighbors that another gateway would select if it knew no others.
func (r Rule) Referrals(id skipplus.ID, bits skipplus.Bits) iter.Seq[*Neighbor] {
	return func(yield func(*Neighbor) bool) {
		for _, side := range base.BothSides {
			walk := skipplus.NewWalk(bits)
			for n := range r.neighbors.Outward(id, side) {
				if n.answers() && walk.Pass(n.Bits) && !yield(n) {
					return
				}
			}
		}
	}
}

// Selector answers as Wants does, in one pass over ids that are shown to it outward from the gateway.
type Selector struct {
	skipplus.Walk
	neighbors Neighbors
	self      skipplus.ID
	next      int
	side      base.Side
}

// Selector starts at this gateway, on one side.
func (r Rule) Selector(side base.Side) Selector {
	return Selector{Walk: skipplus.NewWalk(r.bits), neighbors: r.neighbors, self: r.id, next: r.neighbors.beside(r.id, side), side: side}
}

// MoveTo passes every neighbor nearer than id, and returns the neighbor with that id, if any.
func (s *Selector) MoveTo(id skipplus.ID) *Neighbor {
	for ; s.next >= 0 && s.next < len(s.neighbors); s.next += s.side.Step() {
		n := s.neighbors[s.next]
		if n.ID == id {
			return n
		}
		if !skipplus.Between(s.self, n.ID, id) {
			break
		}
		n.selectedBy(&s.Walk)
	}
	return nil
}
