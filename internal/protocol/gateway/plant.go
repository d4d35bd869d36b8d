package gateway

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Planted is a pointer for Plant. WrongBits caches a random value as its bits.
type Planted struct {
	wire.Pointer
	WrongBits bool
}

// Plant is a fault: it stores pointers unchecked, as proved neighbors. With
// replace it first erases every pointer, view, hint, seed and remembered peer.
func (g *Gateway) Plant(now Time, pointers []Planted, replace bool) {
	g.setClock(now)
	if replace {
		for _, n := range slices.Clone(g.neighbors) {
			g.removeNeighbor(n)
		}
		g.hints.entries, g.leads.entries, g.lost, g.seeds = nil, nil, nil, nil
	}
	// In order of distance, so that a long list displaces nothing of its own.
	pointers = slices.SortedStableFunc(slices.Values(pointers), func(a, b Planted) int {
		return cmp.Compare(skipplus.Distance(g.id, a.ID), skipplus.Distance(g.id, b.ID))
	})
	for _, p := range pointers {
		bits := g.bitsOf(p.ID)
		if p.WrongBits {
			bits = skipplus.Bits(g.random.Uint64())
		}
		switch {
		case !usable(p.Address) || g.neighbors.at(p.Pointer) != nil:
		case p.ID != g.id && g.neighbors.find(p.ID) == nil && g.wants(p.ID, bits):
			g.leads.remove(p.Pointer)
			g.addNeighbor(p.Pointer, bits)
		default:
			g.insertLead(p.Pointer, held).bits = bits
		}
	}
}
