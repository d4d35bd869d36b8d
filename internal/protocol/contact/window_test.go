package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// returning is a gateway that has just started, with 20 remembered peers and a roster of so many ids.
func returning(listed int) *fixture {
	f := newFixture()
	f.run(time.Second)
	f.Self.Joined, f.Self.Listed = false, listed
	var peers []wire.Pointer
	for id := range skipplus.ID(20) {
		peers = append(peers, coretest.Peer(100+id))
	}
	f.Recall(peers)
	f.Self.RepairSoon()
	return f
}

func TestAGatewayThatReturnsToAFleetChallengesAFewAtFirst(t *testing.T) {
	for listed, want := range map[int]int{1000: 6, 0: 20} {
		f := returning(listed)
		if f.run(200 * time.Millisecond); len(f.asked) != want {
			t.Errorf("with %d listed, it challenged %d, want %d", listed, len(f.asked), want)
		}
	}
}

func TestAGatewayThatReturnsOnANarrowLinkRepeatsNoTryWithinASecond(t *testing.T) {
	const rate = 8000
	f, tries := returning(1000), 0
	f.Pacer.Gauge().SetRate(rate, 0)
	f.sent = func(_ netip.AddrPort, m wire.Message) {
		if _, ok := m.(*wire.Sync); ok {
			tries++
		}
	}
	if f.run(900 * time.Millisecond); tries == 0 || tries != len(f.asked) {
		t.Errorf("%d tries of %d peers", tries, len(f.asked))
	}
}
