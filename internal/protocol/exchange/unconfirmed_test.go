package exchange_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A goodbye's changes of view are no news to most, and all of them are lost here. The stale copies still list the one that left.
func TestChangesOfViewThatAreLostHoldUpNoDenial(t *testing.T) {
	t.Parallel()
	const atMost = 2 * time.Second
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for id := range skipplus.ID(200) {
		world.Add(1000*(id+1), sim.FieldLink)
	}
	all := world.Nodes()
	if err := world.Converge(all); err != nil {
		t.Fatal(err)
	}
	world.RunFor(30 * time.Second)
	gone := all[100]
	gone.Stop()
	world.RunFor(500 * time.Millisecond)
	unblock := world.Block(all, all)
	world.RunFor(500 * time.Millisecond)
	unblock()
	world.RunFor(5 * time.Second)
	for _, origin := range all[:20] {
		began := world.Now()
		if got := origin.Lookup(gone.ID()); got.Outcome != search.NotFound || world.Now()-began > atMost {
			t.Errorf("%v got %v after %v", origin.ID(), got.Outcome, world.Now()-began)
		}
	}
	if err := world.Settle(sim.Expect(world.Up()), time.Second); err != nil {
		t.Error(err)
	}
}
