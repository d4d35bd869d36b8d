package batch_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

func TestBatchSendsUnderADatagramAnIDAndLeavesAQuarterOfTheBudget(t *testing.T) {
	f := newFleet(t, 300, 1)
	origin, ids := f.Nodes()[7], idsOf(f.Nodes())
	for _, id := range idsOf(f.Nodes()) {
		ids = append(ids, id+1<<20, id+2<<20, id+3<<20, id+4<<20, id+5<<20) // absent
	}
	before := origin.Meter().Datagrams
	o := f.ask(origin, ids)
	sent, rounds := int(origin.Meter().Datagrams-before), int(o.took/gateway.DefaultRound)
	if limit := min(rounds*gateway.DefaultBudget*3/4, len(ids)); sent > limit || o.retries+o.othersFailed > 0 {
		t.Errorf("it sent %d datagrams in %d rounds for %d ids, want at most %d: %+v", sent, rounds, len(ids), limit, o)
	}
}
