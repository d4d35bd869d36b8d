package exchange_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestATrainLeavesOutTheNeighborsBehindABlock(t *testing.T) {
	near, blocked := repairtest.Span(10, 40, 10), repairtest.Span(50, 120, 10)
	r := repairtest.NewRig(1, slices.Concat(near, blocked)...)
	r.Take()
	for _, n := range r.Table.Neighbors {
		n.Echoed(r.Self.Now, 90*time.Millisecond)
	}
	for _, id := range blocked {
		r.Port.LearnPath(coretest.Peer(id), coretest.Peer(near[0]).Address)
	}
	r.Self.Now += 20 * time.Second
	r.Exchange.MeasureLink()
	carriers := repairtest.Receivers(repairtest.Only[*wire.Sync](r.Take()))
	if slices.Sort(carriers); !slices.Equal(slices.Compact(carriers), near) {
		t.Errorf("the cars went to %d", carriers)
	}
}
