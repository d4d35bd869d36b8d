package overlay

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Selector answers, for ids shown to it outward from the gateway, whether the stable set would take them.
type Selector struct {
	skipplus.Walk
	neighbors Neighbors
	self      skipplus.ID
	next      int
	side      base.Side
}

// Selector starts at this gateway, on one side.
func (t *Table) Selector(side base.Side) Selector {
	return Selector{Walk: skipplus.NewWalk(t.self.Bits), neighbors: t.Neighbors, self: t.self.ID, next: t.Neighbors.beside(t.self.ID, side), side: side}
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

// Wants reports whether the stable set would take a gateway, or has it.
func (t *Table) Wants(id skipplus.ID, bits skipplus.Bits) bool {
	walk := skipplus.NewWalk(t.self.Bits)
	for n := range t.Neighbors.Outward(t.self.ID, base.SideOf(t.self.ID, id)) {
		if !skipplus.Between(t.self.ID, n.ID, id) {
			break
		}
		// The nearest few neighbors rule out most gateways.
		if n.selectedBy(&walk); !walk.Wants(bits) {
			return false
		}
	}
	return true
}
