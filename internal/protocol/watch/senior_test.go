package watch_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestOnlyARunThatBeganLongBeforeItIsSeenIsSenior(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{true, false} {
		world := sim.NewWorld(sim.Settings{Seed: 1})
		for id := range skipplus.ID(24) {
			world.Add(100*(id+1), sim.FieldLink)
		}
		if err := world.Converge(world.Nodes()); err != nil {
			t.Fatal(err)
		}
		far, firstUps := world.Nodes()[16:], map[skipplus.ID]watch.Event{}
		world.Nodes()[0].Watch(sim.Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(_ time.Duration, e watch.Event) {
			if e.Kind == watch.Up && e.Run != firstUps[e.Gateway.ID].Run {
				firstUps[e.Gateway.ID] = e
			}
		}})
		world.RunFor(time.Minute)
		heal := func() {}
		if cut {
			heal = world.Partition(far)
		}
		for _, n := range far {
			n.PowerCut()
			delete(firstUps, n.ID())
		}
		world.RunFor(time.Minute)
		for _, n := range far {
			n.Start(world.Nodes()[1].Address())
		}
		world.RunFor(90 * time.Second)
		heal()
		world.RunFor(time.Minute)
		for _, n := range far {
			if e, seen := firstUps[n.ID()]; !seen || e.Senior != cut {
				t.Errorf("it restarted behind a cut: %t, and is told as %+v", cut, e)
			}
		}
	}
}
