package exchange_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The dead of a district lie side by side in the table, and each must get its share of the tries.
func TestTheProbeThatIsLongestDueGoesFirst(t *testing.T) {
	r, want := repairtest.NewRig(10, 20, 30, 40, 50, 60), []skipplus.ID{40, 20, 60, 30}
	r.Self.Now += time.Second
	for i, id := range want {
		r.Doubt(id)
		r.Neighbor(id).Reschedule(r.Self.Now - time.Duration(len(want)-i)*900*time.Millisecond)
	}
	r.Neighbor(60).Reschedule(base.LongAgo) // the proof of this gateway's own link
	r.Exchange.SendProbes(pacer.SpareRepair)
	var got []skipplus.ID
	for _, sent := range repairtest.Only[*wire.Sync](r.Take()) {
		got = append(got, sent.To)
	}
	if !slices.Equal(got, want) {
		t.Errorf("probed %d, want %d", got, want)
	}
}
