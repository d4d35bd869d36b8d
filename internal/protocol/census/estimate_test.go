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

func TestTheChanceThatIsKeptUpAgreesWithOneTakenAfresh(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 50 {
		sight, own := randomSight(random)
		var all lookouts
		want := 0.0
		for i, g := range sight {
			chance := all.covered()
			if noticed, _ := all.pass(g.top); noticed && i > own {
				want += allTops / float64(chance)
			}
			if g.looks {
				all = all.with(g.top)
			}
		}
		if got := countBeyond(sight, own); got != want {
			t.Fatalf("it counts %v, want %v", got, want)
		}
	}
}

func BenchmarkCountBeyond(b *testing.B) {
	sight, own := randomSight(rand.New(rand.NewPCG(1, 1)))
	for b.Loop() {
		countBeyond(sight, own)
	}
}

// randomSight is as large as at 60,000, and as full of kin.
func randomSight(random *rand.Rand) (sight []sighted, own int) {
	for range 1200 {
		sight = append(sight, sighted{top: uint16(random.Uint32()) >> random.IntN(16), looks: random.IntN(26) == 0})
	}
	own = random.IntN(len(sight))
	sight[own].looks = true
	return sight, own
}
