package census

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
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

func TestViewsThatMayBeOlderThanTheFirstDenialsDoNotHoldTheCountUp(t *testing.T) {
	for name, outdate := range map[string]func(*repairtest.Rig, *overlay.Neighbor){
		"slow": func(r *repairtest.Rig, n *overlay.Neighbor) {
			n.Synced(r.Self.Now, &wire.Sync{Cost: uint8(time.Second / wire.SlackUnit)})
			r.Table.Audit()
		},
		"silent": func(r *repairtest.Rig, n *overlay.Neighbor) {
			r.Doubt(n.ID)
			r.Self.Now += 2 * safety.LongestFade
		},
	} {
		r := repairtest.NewRig(100, 1, 2, 3, 4, 5)
		r.Show(5, repairtest.Span(200, 230, 1)...)
		before := count(&r.Self, &r.Table, suspected)
		outdate(r, r.Neighbor(5))
		if after := count(&r.Self, &r.Table, suspected); before < 30 || after > 6 {
			t.Errorf("it counts %d, and %d once the only view of the rest is a %s neighbor's", before, after, name)
		}
	}
}
