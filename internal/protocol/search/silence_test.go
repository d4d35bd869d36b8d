package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestADenialOfAKnownIDSaysHowLongItHasBeenSilent(t *testing.T) {
	t.Parallel()
	// In a quiet fleet, one far from a district's edge may miss it this late.
	const noticedWithin = 12 * time.Second
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for id := range skipplus.ID(100) {
		world.Add(1000*(id+1), sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	origin, district := world.Nodes()[0], world.Nodes()[40:60]
	for _, end := range []func(*sim.Node){(*sim.Node).PowerCut, (*sim.Node).Stop} {
		world.RunFor(40 * time.Second)
		endedAt := world.Now()
		for _, n := range district {
			end(n)
		}
		world.RunFor(30 * time.Second)
		for _, n := range district {
			got := origin.Lookup(n.ID())
			if short := world.Now() - endedAt - got.SilentFor; got.Outcome != search.NotFound || short < 0 || short > noticedWithin {
				t.Errorf("after %v, got %+v", world.Now()-endedAt, got)
			}
		}
		for _, n := range district {
			n.Start(origin.Address())
		}
	}
	if got := origin.Lookup(1); got.Outcome != search.NotFound || got.SilentFor != 0 {
		t.Errorf("an id that never ran got %+v", got)
	}
}

func TestTheSilenceOfAGatewayThatHasMovedIsNotCountedFromItsEarlierDeath(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for id := range skipplus.ID(100) {
		world.Add(1000*(id+1), sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	origin, district := world.Nodes()[0], world.Nodes()[30:70]
	movers, around := district[16:24], slices.Concat(district[:16], district[24:])
	step := func(nodes []*sim.Node, do func(*sim.Node)) {
		for _, n := range nodes {
			do(n)
		}
		world.RunFor(30 * time.Second)
	}
	// The movers die last and return last, so most who lose them do not meet them again.
	step(around, (*sim.Node).PowerCut)
	step(movers, (*sim.Node).PowerCut)
	step(around, func(n *sim.Node) { n.Start(origin.Address()) })
	step(movers, func(n *sim.Node) {
		n.Readdress(world.Address(len(world.Nodes()) + n.Index()))
		n.Start(origin.Address())
	})
	endedAt := world.Now()
	step(district, (*sim.Node).PowerCut)
	for _, n := range movers {
		if got := origin.Lookup(n.ID()); got.Outcome != search.NotFound || got.SilentFor > world.Now()-endedAt {
			t.Errorf("after %v, got %v and a silence of %v", world.Now()-endedAt, got.Outcome, got.SilentFor)
		}
	}
}
