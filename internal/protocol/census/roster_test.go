package census_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// With these ids, the last gateway has few of the others in sight.
func TestNoFifthOfASmallFleetMarksTheRestByStopping(t *testing.T) {
	const feeders, members, stopped = 4, 5, 4
	for first := range feeders*members - stopped + 1 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			world := sim.NewWorld(sim.Settings{Seed: *seed})
			for i := range skipplus.ID(feeders * members) {
				world.Add(1<<56|(i/members+1)<<48|(i%members+1)<<8, sim.FieldLink)
			}
			nodes := slices.Clone(world.Nodes())
			if err := world.Converge(nodes); err != nil {
				t.Fatal(err)
			}
			world.RunFor(counted)
			for _, n := range nodes[first : first+stopped] {
				n.Stop()
			}
			world.RunFor(10 * time.Second)
			for _, n := range world.Up() {
				if n.Lookup(nodes[first].ID()).Partitioned {
					t.Errorf("%v marks its answer, with %+v", n.ID(), n.Status().Reach)
				}
			}
		})
	}
}

func TestAWholeFleetWithAShortRosterIsCountedExactly(t *testing.T) {
	for _, size := range []int{20, 45, 120} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			world, nodes := converged(t, size)
			world.RunFor(counted)
			for _, n := range nodes {
				if reach := n.Status().Reach; reach.Now != size {
					t.Errorf("%v has %+v", n.ID(), reach)
				}
			}
		})
	}
}
