package census

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
)

// Others may deny them already, and such an answer needs the mark.
func TestNeighborsThatArePresumedDeadAreNotCounted(t *testing.T) {
	r := repairtest.NewRig(100, repairtest.Span(1, 20, 1)...)
	before := count(&r.Table)
	for _, id := range repairtest.Span(2, 20, 1) {
		r.Table.PresumeDead(r.Neighbor(id))
	}
	if after := count(&r.Table); before < 21 || after > 3 {
		t.Errorf("it counts %d, and then %d with one neighbor left", before, after)
	}
}
