package census_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The center has the lowest id, and all but one of its neighbors are in the site that stops.
func TestAnOutageOfASixthOfTheFleetBesideACenterDoesNotMarkIt(t *testing.T) {
	t.Parallel()
	const site, rest, step = 30, 160, 100 * time.Millisecond
	world := sim.NewWorld(sim.Settings{Seed: 1})
	center := world.Add(1, sim.FieldLink)
	for i := range skipplus.ID(site) {
		world.Add(0x0102000000000a01+i, sim.FieldLink)
	}
	for i := range skipplus.ID(rest) {
		world.Add((0x0201+i/20)<<48|(0xa01+i), sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	world.RunFor(counted)
	for _, n := range world.Nodes()[1 : 1+site] {
		n.Stop()
	}
	var calls []*sim.Call
	for at := time.Duration(0); at < 30*time.Second; at += step {
		calls = append(calls, sim.LookupCall(0))
		center.Ask(world.Now()+at, calls[len(calls)-1])
	}
	world.Await(calls...)
	var marked time.Duration
	for _, c := range calls {
		if c.Answer.Partitioned {
			marked += step
		}
	}
	if marked > 0 {
		t.Errorf("its answers are marked for %v", marked)
	}
}
