package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAWayLodgesTheVetoOfAnArrivalThatItHoldsThroughARelay(t *testing.T) {
	for _, relayed := range []bool{true, false} {
		r := newRig()
		if relayed {
			r.Port.LearnPath(coretest.Peer(right[0]), coretest.Peer(right[1]).Address)
		}
		r.OnVeto(repairtest.From(right[1]), &wire.Veto{Arrived: true, Hops: 1, Lasts: wire.SpanOf(safety.ArrivalLasts), Named: []wire.Named{{ID: right[0]}}}, nil)
		if named := r.pass(step, idle); len(named) > 0 != relayed || r.Names(right[0]) {
			t.Errorf("relayed: %v, and it named %v to others, and keeps the veto: %v", relayed, named, r.Names(right[0]))
		}
	}
}
