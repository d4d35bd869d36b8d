package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A repeated word follows no query, so nothing but its source shows that its speaker still has that address.
func TestAGatewayThatRepeatsItsWordIsNotFoundAtAnAddressThatItHasLeft(t *testing.T) {
	const size, lookups, gap = 60, 5000, 2 * time.Millisecond
	for name, weak := range map[string]link.Profile{"directly": {DelayMs: 300}, "in bundles": {DelayMs: 100, KbitS: 64}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := sim.NewWorld(sim.Settings{Seed: 1})
			for id := range skipplus.ID(size) {
				world.Add(1000*(id+1), sim.FieldLink)
			}
			hot, others := world.Nodes()[0], world.Nodes()[1:]
			if err := world.Converge(world.Nodes()); err != nil {
				t.Fatal(err)
			}
			world.Degrade([]*sim.Node{hot}, weak)
			hot.Start(others[0].Address()) // so that it measures its link
			world.RunFor(time.Minute)
			calls := make([]*sim.Call, lookups)
			for i := range calls {
				calls[i] = sim.LookupCall(hot.ID())
				others[i%len(others)].Ask(world.Now()+time.Duration(i)*gap, calls[i])
			}
			world.RunFor(lookups * gap * 3 / 5)
			left, movedAt := hot.Pointer(), world.Now()
			hot.Readdress(world.Address(size))
			world.Await(calls...)
			if i := slices.IndexFunc(calls, func(c *sim.Call) bool { return c.Began > movedAt && c.Answer.Gateway == left }); i >= 0 {
				t.Errorf("it moved at %v, and was found at its old address from %v", movedAt, calls[i].Began)
			}
		})
	}
}
