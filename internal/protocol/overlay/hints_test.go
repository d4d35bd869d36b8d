package overlay

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestHintsAgreeWithAMapForEachView(t *testing.T) {
	const holders, ids = 8, 200
	random := rand.New(rand.NewPCG(1, 2))
	var index Hints
	var views [holders]map[skipplus.ID]wire.Pointer
	for holder := range views {
		views[holder] = map[skipplus.ID]wire.Pointer{}
	}
	for step := range 20_000 {
		holder, id := uint16(random.IntN(holders)), skipplus.ID(random.IntN(ids))
		want, wanted := views[holder][id]
		if got, held := index.remove(holder, id); got != want || held != wanted {
			t.Fatalf("step %d: removed %v, want %v", step, got, want)
		}
		delete(views[holder], id)
		if random.IntN(4) > 0 {
			// Views mostly agree on an address, and IPv6 comes and goes.
			ip := netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(2)), byte(id)})
			if step/2000%4 == 1 && random.IntN(50) == 0 {
				ip = netip.AddrFrom16([16]byte{0xfd, 15: byte(id)})
			}
			views[holder][id] = wire.Pointer{ID: id, Address: netip.AddrPortFrom(ip, uint16(7000+id))}
			index.insert(holder, []sighting{{Pointer: views[holder][id]}})
		}
		if got, want := index.viewOf(holder), slices.SortedFunc(maps.Values(views[holder]), func(a, b wire.Pointer) int { return cmp.Compare(a.ID, b.ID) }); !slices.Equal(got, want) {
			t.Fatalf("step %d: view %v, want %v", step, got, want)
		}
	}
	if lines := cap(index.addresses.packed) / wideAddressBytes; lines > 2*holders*ids {
		t.Errorf("the book has grown to %d lines for at most %d hints", lines, holders*ids)
	}
}
