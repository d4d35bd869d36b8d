package published

import (
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
)

func randomBits(random *rand.Rand, n int) []uint64 {
	bits := make([]uint64, n)
	for i := range bits {
		bits[i] = random.Uint64()
	}
	return bits
}

func TestRandomTreesAreRepairedInLogSquaredRounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := 2; n <= 256; n *= 2 {
		edges, order := make([][]int, n), random.Perm(n)
		for i := 1; i < n; i++ {
			edges[order[i]] = []int{order[random.IntN(i)]}
		}
		result, err := Repair(randomBits(random, n), edges)
		if bound := 2 + math.Pow(math.Log2(float64(n)), 2); err != nil || float64(result.Rounds) > bound {
			t.Errorf("%d nodes: %+v, %v; want at most %.0f rounds", n, result, err, bound)
		}
	}
}

func TestSkipPlusNeedsNoRepair(t *testing.T) {
	bits := randomBits(rand.New(rand.NewPCG(2, 2)), 100)
	edges := make([][]int, len(bits))
	for u, neighbors := range oracle.Neighbors(bits) {
		for _, v := range neighbors {
			edges[u] = append(edges[u], int(v))
		}
	}
	if result, err := Repair(bits, edges); err != nil || result.Rounds != 0 {
		t.Errorf("got %+v, %v; want no rounds", result, err)
	}
}

func TestADisconnectedGraphIsAnError(t *testing.T) {
	if _, err := Repair([]uint64{1, 2, 3}, [][]int{{1}, nil, nil}); err == nil {
		t.Error("a node that nobody knows was linked in")
	}
}
