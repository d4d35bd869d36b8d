package join_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestNeighborsThatRestartInTurnCostAJoinerOnlyTheFullWait(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Meet(r.Self.ID - 1) // it holds the joiner throughout
	restart := func(id, recovered skipplus.ID) {
		r.Table.ApplyView(r.Neighbor(id), &wire.Sync{Joined: true, Wanted: true})
		r.Show(recovered)
		r.Pass(moment)
	}
	began := r.Self.Now
	for !r.Self.Joined && r.Self.Now < began+long {
		restart(edge, near)
		restart(near, edge)
	}
	if took := r.Self.Now - began; took < r.Tenure.Repair() || took > r.Tenure.Repair()+4*moment {
		t.Errorf("acknowledged: %v, after %v", r.Self.Joined, took)
	}
}

func TestAJoinersWaitDoesNotBeginWhileOneInRangeHasNeverHeldIt(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Show(near, inside)
	r.Pass(2 * r.Tenure.Repair())
	r.mustBeJoined("after twice the wait", false)
}
