package exchange_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

var returns = flag.Uint64("returns", 4, "in how many fleets a district returns")

// returning is a fleet whose district has been dark, and has just been started over two seconds.
func returning(t *testing.T, seed uint64, size, dark int) (world *sim.World, district []*sim.Node, sentBefore uint64) {
	t.Parallel()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	for id := range skipplus.ID(size) {
		world.Add(skipplus.ID(seed<<32)+1000*(id+1), sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	district = slices.Clone(world.Nodes()[random.IntN(size-dark):][:dark])
	random.Shuffle(dark, func(i, j int) { district[i], district[j] = district[j], district[i] })
	for _, n := range district {
		n.PowerCut()
	}
	world.RunFor(25 * time.Second)
	sentBefore = world.Meter().Datagrams
	for _, n := range district {
		world.RunFor(2 * time.Second / time.Duration(dark))
		n.Start()
	}
	return world, district, sentBefore
}

// Only the views that its neighbors have sent by then still vouch for it.
func TestAJoinerAmidOthersIsNotDeniedWhenAllItsNeighborsDie(t *testing.T) {
	for seed := range *returns {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			world, district, _ := returning(t, seed, 90, 2<<(seed%4))
			joiner := district[len(district)-1]
			if !world.RunUntil(time.Minute, func() bool { return joiner.Status().Joined }) {
				t.Fatal("it never joined")
			}
			for _, n := range joiner.Status().Neighbors {
				world.At(n.Address).PowerCut()
			}
			var calls []*sim.Call
			for i, origins := 0, world.Up(); i < 200; i++ {
				calls = append(calls, sim.LookupCall(joiner.ID()))
				origins[i%len(origins)].Ask(0, calls[i])
				world.RunFor(50 * time.Millisecond)
			}
			world.Await(calls...)
			if i := slices.IndexFunc(calls, func(c *sim.Call) bool { return c.Answer.Outcome == search.NotFound }); i >= 0 {
				t.Errorf("%v denied it from %v to %v", calls[i].Origin.ID(), calls[i].Began, calls[i].Ended)
			}
		})
	}
}

func TestAMassReturnTellsEachNeighborOfManyChangesAtOnce(t *testing.T) {
	const size, dark, mostEach = 400, 80, 620
	world, _, before := returning(t, 1, size, dark)
	world.RunFor(8 * time.Second)
	if each := (world.Meter().Datagrams - before) / dark; each > mostEach || !world.Exact() {
		t.Errorf("a return took %d datagrams, and exact is %v", each, world.Exact())
	}
}
