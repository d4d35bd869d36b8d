package route_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAMemberNamesAsSilentOnlyTheLostPeersThatItsRosterHas(t *testing.T) {
	const dead, junk = 1002, 1004
	r := routetest.InFleet(1000, fleet)
	r.Roster.OnEnlist(&wire.Enlist{IDs: []skipplus.ID{dead}})
	for _, lost := range repairtest.Peers(dead, junk) {
		r.Contacts.KeepLink(&overlay.Neighbor{Pointer: lost}, overlay.Silent)
	}
	_, told := pass(r, query(wire.Call, r.Self.ID))
	if silent := told[0].Message.Silent; r.Contacts.Knocks.LostCount() != 2 || !slices.Equal(silent, []wire.Pointer{coretest.Peer(dead)}) {
		t.Errorf("of %d lost peers, it names %v", r.Contacts.Knocks.LostCount(), silent)
	}
}
