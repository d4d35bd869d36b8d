package sim

import (
	"slices"
	"testing"
	"time"
)

// Its keepers took late answers for silence and probed it, until the echoes left it no budget for its own verdicts.
func TestAPopularGatewayDropsItsDeadNeighborsAsSoonAsAnyOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, nodes := newFleet(t, Settings{Seed: seed + 1}, 400)
		f.must(f.Converge(nodes))
		hot := slices.MaxFunc(nodes, func(a, b *Node) int { return len(a.Status().Neighbors) - len(b.Status().Neighbors) })
		var dead []*Node
		for some := range slices.Chunk(hot.Status().Neighbors, 6) {
			dead = append(dead, f.At(some[0].Address))
		}
		f.schedule(20*time.Second, crowdRate, except(nodes, append(dead, hot)...), *LookupCall(hot.ID()))
		f.RunFor(4 * time.Second)
		for _, n := range dead {
			n.PowerCut()
		}
		diedAt := f.Now()
		if f.RunUntil(16*time.Second, f.Exact); f.Now()-diedAt > 4500*time.Millisecond {
			t.Errorf("seed %d: the repair took %v", seed+1, f.Now()-diedAt)
		}
	}
}
