package oracle_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// walked selects neighbors the way a gateway does.
func walked(bits []uint64, gateway int) (neighbors []int32) {
	for _, step := range []int{-1, +1} {
		walk := skipplus.NewWalk(skipplus.Bits(bits[gateway]))
		for at := gateway + step; at >= 0 && at < len(bits); at += step {
			if walk.Pass(skipplus.Bits(bits[at])) {
				neighbors = append(neighbors, int32(at))
			}
		}
	}
	slices.Sort(neighbors)
	return neighbors
}

func randomBits(random *rand.Rand, size int, mask uint64) []uint64 {
	bits := make([]uint64, size)
	for i := range bits {
		bits[i] = random.Uint64() & mask
	}
	return bits
}

func TestOracleAndWalkMatchTheVectors(t *testing.T) {
	data, err := os.ReadFile("../../../protocol/skipplus/testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var fleets [][]struct {
		ID, Bits  skipplus.ID
		Neighbors []skipplus.ID
	}
	if err := json.Unmarshal(data, &fleets); err != nil || len(fleets) != 6 {
		t.Fatalf("read %d fleets, want 6: %v", len(fleets), err)
	}
	for _, fleet := range fleets {
		var bits []uint64
		for _, gateway := range fleet {
			bits = append(bits, uint64(gateway.Bits))
		}
		for i, neighbors := range oracle.Neighbors(bits) {
			for name, places := range map[string][]int32{"oracle": neighbors, "walk": walked(bits, i)} {
				same := func(place int32, id skipplus.ID) bool { return fleet[place].ID == id }
				if !slices.EqualFunc(places, fleet[i].Neighbors, same) {
					t.Errorf("%s: %s of %d has places %v, want %v", name, fleet[i].ID, len(fleet), places, fleet[i].Neighbors)
				}
			}
		}
	}
}

func TestWalkAgreesOnRandomFleets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// The narrow masks force long shared prefixes and equal bits.
	for _, mask := range []uint64{^uint64(0), 0xf << 60, 0xf, 1<<63 | 1} {
		for size := 1; size <= 400; size += 1 + size/8 {
			bits := randomBits(random, size, mask)
			for i, want := range oracle.Neighbors(bits) {
				if got := walked(bits, i); !slices.Equal(got, want) {
					t.Fatalf("mask %x, gateway %d of %d: walk gives %v, oracle %v", mask, i, size, got, want)
				}
			}
		}
	}
}

func TestBitsAgreeWithTheGateways(t *testing.T) {
	for _, network := range []string{skipplus.DefaultNetwork, "", "another"} {
		for _, id := range []skipplus.ID{0, 0x0102030405060708, skipplus.MaxID} {
			if got, want := uint64(skipplus.BitsOf(network, id)), oracle.Bits(network, id); got != want {
				t.Errorf("bits of %s in %q: %x, oracle %x", id, network, got, want)
			}
		}
	}
}

func TestRegroupingEqualsStartingAfresh(t *testing.T) {
	const size, overlayCount = 120, 3
	random := rand.New(rand.NewPCG(2, 2))
	bits := randomBits(random, size, ^uint64(0))
	tracker, overlays := oracle.NewTracker(bits), make([]int32, size)
	reported := make([][]int32, size)
	for step := range 200 {
		for range 1 + random.IntN(8) {
			overlays[random.IntN(size)] = random.Int32N(overlayCount+1) - 1
		}
		tracker.Regroup(overlays, func(gateway int32, _ []int32) { reported[gateway] = tracker.Neighbors(gateway) })
		for gateway, overlay := range overlays {
			var members []int32
			var memberBits []uint64
			for other := range int32(size) {
				if overlays[other] == overlay && (overlay != oracle.Absent || int(other) == gateway) {
					members, memberBits = append(members, other), append(memberBits, bits[other])
				}
			}
			want := walked(memberBits, slices.Index(members, int32(gateway)))
			if !slices.EqualFunc(reported[gateway], want, func(got, place int32) bool { return got == members[place] }) {
				t.Fatalf("step %d, gateway %d: got %v, want places %v of %v", step, gateway, reported[gateway], want, members)
			}
		}
	}
}

func BenchmarkNeighborsOf60000(b *testing.B) {
	bits := randomBits(rand.New(rand.NewPCG(3, 3)), 60000, ^uint64(0))
	for b.Loop() {
		oracle.Neighbors(bits)
	}
}
