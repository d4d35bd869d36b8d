package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/contact"
)

// Those that did had the same repair to do at a twentieth of the rate, and the whole fleet waited for the last of them.
func TestNoFastLinkPassesForSlowWhileAFleetIsBuiltFromALine(t *testing.T) {
	const size, slow = 400, 16_000
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	order := rand.New(rand.NewPCG(1, 2)).Perm(size)
	f.startPlanted(nodes, func(i int) []contact.Planted {
		return []contact.Planted{{Pointer: nodes[order[(slices.Index(order, i)+1)%size]].Pointer()}}
	})
	if !f.RunUntil(repairLimit, Expect(nodes).Exact) {
		t.Fatal(f.Differences())
	}
	for _, n := range nodes {
		if believed := n.Status().Link; believed.Rate < slow {
			t.Errorf("%v: %+v", n.ID(), believed)
		}
	}
}
