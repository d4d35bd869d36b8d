package overlay

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets all but the neighbors' pointers to junk, and swaps and doubles entries of the set.
func (t *Table) Scramble(s base.Scrambler) {
	t.spared = []spared{{s.Pointer().ID, s.Time(), s.Time()}}
	slots := uint64(len(t.Neighbors) + 4)
	for _, n := range t.Neighbors {
		*n = Neighbor{
			Pointer: n.Pointer, Slot: [...]uint16{n.Slot, n.Slot, uint16(s.Uint64N(slots)), uint16(s.Uint32())}[s.IntN(4)],
			Bits: skipplus.Bits(s.Uint64()), Boot: s.Either(n.Boot), Counter: uint32(s.Either(1<<32 - 1)), Echo: s.Uint32(),
			edge: edge(s.Either(s.Uint64N(uint64(edgeStates)))), Joining: s.Flag(), Blocked: s.Flag(), Rested: s.Flag(), Fellow: s.Flag(),
			viewDigest: uint32(s.Either(uint64(n.viewDigest))), told: junkView(s), TellAt: s.Time(),
		}
		n.Scramble(s)
		n.Lag.Scramble(s)
	}
	t.Neighbors = base.Disorder(s, t.Neighbors, func(n *Neighbor) *Neighbor {
		twice := *n
		return [...]*Neighbor{n, &twice}[s.IntN(2)]
	})
	t.Hints.scramble(s, slots)
	t.view, t.audits = junkView(s), uint8(s.Uint32())
}

func (x *Hints) scramble(s base.Scrambler, slots uint64) {
	x.Entries = slices.DeleteFunc(x.Entries, func(Hint) bool { return s.Flag() })
	for range s.IntN(32) {
		x.insert(uint16(s.Uint64N(slots)), []sighting{{s.Pointer(), skipplus.Bits(s.Uint64())}})
		h := &x.Entries[s.IntN(len(x.Entries))]
		h.shunnedAt, h.address = Tick(s.Uint32()), addressLine(s.Either(uint64(h.address)))
	}
	x.Entries = base.Disorder(s, x.Entries, func(h Hint) Hint { return h })
	if book := &x.addresses; len(book.packed) > 0 && s.IntN(4) == 0 {
		book.packed[s.IntN(len(book.packed))] ^= byte(s.Uint32())
		book.packed, book.wide = book.packed[:len(book.packed)-s.IntN(2)], s.Flag()
	}
}

func junkView(s base.Scrambler) *view {
	if s.Flag() {
		return nil
	}
	return &view{pointers: []wire.Pointer{s.Pointer(), s.Pointer()}, digest: s.Uint32(), partial: s.Flag()}
}
