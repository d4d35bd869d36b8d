package overlay

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets all but the neighbors' pointers to junk.
func (t *Table) Scramble(s base.Scrambler) {
	for _, n := range t.Neighbors {
		*n = Neighbor{
			Pointer: n.Pointer, Slot: n.Slot, Bits: skipplus.Bits(s.Uint64()), Boot: s.Either(n.Boot), Counter: uint32(s.Either(1<<32 - 1)),
			Echo: s.Uint32(), Mutual: s.Flag(), Welcome: s.Flag(), Joining: s.Flag(),
			viewDigest: uint32(s.Either(uint64(n.viewDigest))), ViewCurrent: s.Flag(), viewDamaged: s.Flag(), told: junkView(s), TellAt: s.Time(),
		}
		n.scramble(s)
		n.Lag.Scramble(s)
	}
	t.Hints.Entries = slices.DeleteFunc(t.Hints.Entries, func(Hint) bool { return s.Flag() })
	for range s.IntN(32) {
		t.Hints.insert(uint16(s.IntN(len(t.Neighbors)+4)), []sighting{{s.Pointer(), skipplus.Bits(s.Uint64())}})
		t.Hints.Entries[s.IntN(len(t.Hints.Entries))].shunnedAt = Tick(s.Uint32())
	}
	t.view = junkView(s)
}

func junkView(s base.Scrambler) *view {
	if s.Flag() {
		return nil
	}
	return &view{pointers: []wire.Pointer{s.Pointer(), s.Pointer()}, digest: s.Uint32(), partial: s.Flag()}
}
