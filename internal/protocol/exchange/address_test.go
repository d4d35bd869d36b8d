package exchange_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAGatewayThatStaysHeldAtTwoAddressesSettlesOnOne(t *testing.T) {
	r, second := repairtest.NewRig(10, 20, 30), wire.Pointer{ID: 10, Address: coretest.Peer(99).Address}
	view := wire.Sync{Neighbor: true, Wanted: true, Reset: true, Added: []wire.Pointer{second}, Digest: base.Fingerprint(second)}
	r.Table.ApplyView(r.Neighbor(30), &view)
	settled := func() bool { return r.Port.StatesAddress(coretest.Peer(30).Address) && r.Probed(30) }
	if r.Exchange.Audit(); settled() {
		t.Error("it does not wait for a view that may be behind a move")
	}
	for range 3 {
		r.Exchange.Audit()
	}
	if !settled() || r.Port.Address() != coretest.Peer(10).Address {
		t.Errorf("it has not settled on %v", r.Port.Address())
	}
}
