package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestALoneGatewayTriesAFewSpareAddressesWithinSeconds(t *testing.T) {
	const spare = 10
	f, tried := newFixture(), map[netip.AddrPort]bool{}
	f.Recall(peers(1001, 1000+contact.MaxRecalled+spare))
	f.sent = func(to netip.AddrPort, _ wire.Message) { tried[to] = true }
	for end := f.Self.Now + 6*time.Second; f.Self.Now < end; f.Self.Now += base.DefaultRound {
		f.Knocks.KnockOnReserve(pacer.SpareRepair, func() bool { return false })
	}
	if len(tried) != spare {
		t.Errorf("it has tried %d of %d", len(tried), spare)
	}
}
