package contact

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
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
func (c *Contacts) Plant(pointers []Planted, replace bool) {
	if replace {
		c.table.Erase()
		c.candidates.active, c.candidates.lost, c.candidates.seeds = nil, nil, nil
	}
	// In order of distance, so that a long list displaces nothing of its own.
	pointers = slices.SortedStableFunc(slices.Values(pointers), func(a, b Planted) int {
		return cmp.Compare(skipplus.Distance(c.self.ID, a.ID), skipplus.Distance(c.self.ID, b.ID))
	})
	for _, p := range pointers {
		bits := c.self.BitsOf(p.ID)
		if p.WrongBits {
			bits = skipplus.Bits(c.self.Random.Uint64())
		}
		switch {
		case !base.Usable(p.Address) || c.table.Neighbors.At(p.Pointer) != nil:
		case p.ID != c.self.ID && c.table.Neighbors.Find(p.ID) == nil && c.table.Rule().Wants(p.ID, bits):
			c.candidates.remove(c.candidates.find(p.Pointer))
			c.table.Add(p.Pointer, bits)
		default:
			c.candidates.insert(p.Pointer, held).bits = bits
		}
	}
}
