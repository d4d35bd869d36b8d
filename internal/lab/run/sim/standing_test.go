package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func countRefused(calls []*Call) (refused int) {
	for _, call := range calls {
		if call.Answer.Outcome == search.Retry {
			refused++
		}
	}
	return refused
}

func TestACrowdListsAWetFeederOnNarrowRadiosWithinAnAttempt(t *testing.T) {
	f, nodes := convergedFleet(t, 100)
	feeder := nodes[40:56]
	for _, n := range feeder {
		setLink(n, link.Profile{DelayMs: 200, JitterMs: 240, Loss: 0.11, KbitS: 64})
	}
	f.RunFor(time.Minute)
	ids := skipplus.Range{From: feeder[0].ID(), To: feeder[len(feeder)-1].ID()}
	calls := f.finish(f.schedule(20*time.Second, 10, except(nodes, feeder...), *RangeCall(ids)))
	if refused := countRefused(calls); refused > len(calls)/50 {
		t.Errorf("%d of %d attempts were refused", refused, len(calls))
	}
}
