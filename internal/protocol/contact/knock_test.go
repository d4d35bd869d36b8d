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
)

func TestTheMoreHaveStartedTogetherTheLessEachKnocksOnASeed(t *testing.T) {
	knocks := func(degree skipplus.ID) int {
		r := repairtest.NewRig(own, 20)
		r.Show(20, repairtest.Span(100, 100+degree, 1)...)
		r.Self.Joined, r.Neighbor(20).Joining = false, true
		r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(900).Address})
		for end := r.Self.Now + 2*time.Hour; r.Self.Now < end; r.Self.Now += base.DefaultRound {
			r.Contacts.Knocks.Knock(pacer.SpareRepair)
		}
		return len(r.Take())
	}
	// Such degrees go with a dozen gateways, and with 1,000.
	if few, many := knocks(5), knocks(25); many == 0 || many > few/8 {
		t.Errorf("%d knocks among few, and %d among many", few, many)
	}
}
