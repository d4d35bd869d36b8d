package census

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
)

// Others may deny them already, and such an answer needs the mark.
func TestNeighborsThatArePresumedDeadAreNotCounted(t *testing.T) {
	r := repairtest.NewRig(100, repairtest.Span(1, 20, 1)...)
	before := count(&r.Self, &r.Table, presumed)
	for _, id := range repairtest.Span(2, 20, 1) {
		r.Table.PresumeDead(r.Neighbor(id))
	}
	if after := count(&r.Self, &r.Table, presumed); before < 21 || after > 3 {
		t.Errorf("it counts %d, and then %d with one neighbor left", before, after)
	}
}

func TestWhatLookoutsCoverAgreesWithTryingAllBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var all lookouts
		for range 1 + random.IntN(12) {
			for all = all.with(uint16(random.Uint32())); random.IntN(20) > 0; {
				all.pass(uint16(random.Uint32()))
			}
		}
		want := uint32(0)
		for top := range uint32(allTops) {
			if slices.ContainsFunc(all, func(l lookout) bool { return l.top^top < l.span }) {
				want++
			}
		}
		if got := all.covered(); got != want {
			t.Fatalf("%+v cover %d, want %d", all, got, want)
		}
	}
}
