package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

func TestMoreArrivalsThanAWayCanRenewTakeTurns(t *testing.T) {
	r, last := newRig(), skipplus.ID(1000+safety.MostArrivals)
	arrive := func(id skipplus.ID) {
		r.OnVeto(repairtest.From(right[1]), &wire.Veto{Arrived: true, Hops: 1, Lasts: wire.SpanOf(safety.ArrivalLasts), Named: []wire.Named{{ID: id}}}, nil)
	}
	for id := skipplus.ID(1000); id < last; id++ {
		arrive(id)
	}
	r.pass(step, idle)
	arrive(last)
	if r.pass(safety.VetoEvery, idle); !r.Names(last) {
		t.Error("the last to come has no veto")
	}
}
