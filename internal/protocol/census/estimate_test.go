package census

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

// walkFrom returns the places of the neighbors that follow one.
func walkFrom(line []skipplus.Bits, place int) (neighbors []int) {
	walk := skipplus.NewWalk(line[place])
	for next := place + 1; next < len(line); next++ {
		if walk.Pass(line[next]) {
			neighbors = append(neighbors, next)
		}
	}
	return neighbors
}

// sightOfTheFirst is that of a line's first gateway, as far as a count to the right needs it.
func sightOfTheFirst(line []skipplus.Bits) (sight []sighted) {
	lookouts := append(walkFrom(line, 0), 0)
	seen := slices.Clone(lookouts)
	for _, lookout := range lookouts {
		seen = append(seen, walkFrom(line, lookout)...)
	}
	slices.Sort(seen)
	for _, place := range slices.Compact(seen) {
		looks := slices.Contains(lookouts, place)
		sight = append(sight, sighted{id: skipplus.ID(place), top: overlay.TopBits(line[place]), looks: looks})
	}
	return sight
}

// The views have dropped the dead one, and lack the gateway that takes its place.
func TestNoOneDeathTakesAFifthOffTheCountOfALargeFleet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for fleet := range 40 {
		sight := sightOfTheFirst(randomLine(random, 3000))
		before := countBeyond(sight, 0, true)
		for dead := 1; dead < len(sight); dead++ {
			if after := countBeyond(slices.Delete(slices.Clone(sight), dead, dead+1), 0, true); 5*after < 4*before {
				t.Errorf("fleet %d: the death of %v takes the count from %.0f to %.0f", fleet, sight[dead].id, before, after)
			}
		}
	}
}

func TestAllowingForGapsLeavesTheCountFair(t *testing.T) {
	const fleets, size = 200, 3000
	random := rand.New(rand.NewPCG(3, 4))
	var sum, squares float64
	for range fleets {
		sight := sightOfTheFirst(randomLine(random, size))
		share := countBeyond(sight, 0, true) / size
		sum, squares = sum+share, squares+(share-1)*(share-1)
	}
	if bias, spread := sum/fleets-1, math.Sqrt(squares/fleets); math.Abs(bias) > 0.03 || spread > 0.15 {
		t.Errorf("at the end of the line, counts are off by %.3f in the mean, and by %.3f each", bias, spread)
	}
}

func randomLine(random *rand.Rand, size int) []skipplus.Bits {
	line := make([]skipplus.Bits, size)
	for i := range line {
		line[i] = skipplus.Bits(random.Uint64())
	}
	return line
}
