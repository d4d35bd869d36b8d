package contact_test

import (
	"net/netip"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestASeedNameWithAddressesOfBothVersionsIsOneSeed(t *testing.T) {
	var names [][]netip.AddrPort
	for id := skipplus.ID(1); id <= 3; id++ {
		names = append(names, []netip.AddrPort{coretest.Peer(id).Address, netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfd, 15: byte(id)}), 7470)})
	}
	for heard, most := range []bool{true, true, false, false} {
		r := repairtest.NewRig(own, repairtest.Span(1, skipplus.ID(heard), 1)...)
		r.Contacts.Knocks.SetSeeds(slices.Concat(names...))
		r.Contacts.Knocks.NameSeeds(names)
		if k := r.Contacts.Knocks; k.MostSeedsSilent() != most || k.AnySeedSilent() != (heard < len(names)) {
			t.Errorf("with %d of 3 heard, most are silent: %v, and any: %v", heard, k.MostSeedsSilent(), k.AnySeedSilent())
		}
	}
}
