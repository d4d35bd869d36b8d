package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASilentSeedIsLentToEveryNeighbor(t *testing.T) {
	f, seed, borrowers := newFixture(), coretest.Peer(900).Address, map[netip.AddrPort]bool{}
	f.befriend(peers(11, 13)...)
	for _, n := range f.Table.Neighbors {
		n.Joining = true
	}
	f.sent = func(to netip.AddrPort, m wire.Message) {
		if seek, ok := m.(*wire.Seek); ok && seek.Pointers[0] == (wire.Pointer{ID: own, Address: seed}) {
			borrowers[to] = true
		}
	}
	f.Knocks.SetSeeds([]netip.AddrPort{seed})
	if f.run(3 * time.Second); len(borrowers) != len(f.Table.Neighbors) {
		t.Errorf("it was lent to %v", borrowers)
	}
}

func TestALentSeedIsKnockedOnAndTakenIn(t *testing.T) {
	f, lender, seed := newFixture(), coretest.Peer(11), coretest.Peer(900)
	lendersOwn := netip.MustParseAddrPort("127.0.0.1:7470")
	f.Knocks.OnSeek(f.sender(lender), &wire.Seek{Pointers: []wire.Pointer{{ID: lender.ID, Address: seed.Address}, {ID: lender.ID, Address: lendersOwn}}})
	f.run(100 * time.Millisecond)
	if f.hear(seed, wire.Sync{Joined: true, Echo: f.asked[seed.Address]}); f.Table.Neighbors.At(seed) == nil {
		t.Error("the seed's echo made no neighbor")
	}
	if _, knocked := f.asked[lendersOwn]; knocked {
		t.Error("another machine's loopback address was tried here")
	}
}
