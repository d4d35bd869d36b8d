package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var poorRadio = link.Profile{DelayMs: 110, JitterMs: 150, Loss: 0.025, KbitS: 90}

// Each call is one try of 3 s. At most one in ten may be refused, in each half minute.
func TestAFeederOnPoorRadiosIsListedToAnotherSuch(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	feeder, origins := nodes[100:164], nodes[220:260]
	for _, n := range slices.Concat(feeder, origins) {
		setLink(n, poorRadio)
	}
	f.RunFor(2 * time.Minute)
	calls := f.finish(f.schedule(2*time.Minute, 2, origins, *RangeCall(skipplus.Range{From: feeder[0].ID() - 1, To: feeder[len(feeder)-1].ID() + 1})))
	for some := range slices.Chunk(calls, len(calls)/4) {
		refused := 0
		for _, call := range some {
			if call.Answer.Outcome != search.Complete {
				refused++
			} else if !slices.Equal(call.Answer.Members, pointersTo(feeder)) {
				t.Errorf("it lists %v", call.Answer.Members)
			}
		}
		if refused > len(some)/10 {
			t.Errorf("%d of %d were refused", refused, len(some))
		}
	}
}
