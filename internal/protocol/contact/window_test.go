package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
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

func TestAReturnerTriesARememberedPeerThroughARelayOnlyOnceAViewListsIt(t *testing.T) {
	for _, listed := range [...]bool{false, true} {
		r := repairtest.NewRig(own, 20)
		r.Self.Joined, r.Self.Listed = false, 1000
		if listed {
			r.Show(20, 100)
		}
		r.Contacts.Recall(repairtest.Peers(100))
		for end := r.Self.Now + 2*time.Second; r.Self.Now < end; r.Self.Now += base.DefaultRound / 2 {
			r.Contacts.Review()
			r.Contacts.Contact(pacer.SpareRepair)
		}
		if relayed := len(repairtest.Only[*wire.Relay](r.Take())); relayed > 0 != listed {
			t.Errorf("listed: %v, and %d tries are relayed", listed, relayed)
		}
	}
}

func TestRememberedPeersThatAreStillOffHoldNoPlaceInTheWindowAfterTheirFirstTry(t *testing.T) {
	const rate = 8000
	f := returning(1000)
	f.Pacer.Gauge().SetRate(rate, 0)
	f.befriend(coretest.Peer(own + 1))
	if f.run(2 * time.Second); len(f.asked) < 12 {
		t.Errorf("it has challenged %d of 20", len(f.asked))
	}
}
