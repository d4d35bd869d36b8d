package census_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// By their bits alone, these 60 count as up to 70.
func TestANewFleetRemembersNoMoreGatewaysThanItsRosterHas(t *testing.T) {
	t.Parallel()
	const size, feeder = 60, 10
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for i := range size {
		world.Add(skipplus.ID(1+i/feeder)<<56|1<<48|skipplus.ID(1+i%feeder)<<8, sim.FieldLink)
	}
	nodes := world.Nodes()
	nodes[0].Start()
	for _, n := range nodes[1:] {
		n.Start(nodes[0].Address())
	}
	world.RunFor(time.Minute)
	for _, n := range nodes {
		if reach := n.Status().Reach; reach.Before != size {
			t.Errorf("%v has counted %+v", n.ID(), reach)
		}
	}
}
