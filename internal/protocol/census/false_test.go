package census_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestANeighborsGarbageEarlyInARunLeavesNoMark(t *testing.T) {
	for name, then := range map[string]func(nodes []*sim.Node){
		"calm": func([]*sim.Node) {},
		"restarts": func(nodes []*sim.Node) {
			for _, n := range nodes[:4] {
				n.Stop()
				n.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) { plantEarlyGarbage(t, *seed, then) })
	}
}

func plantEarlyGarbage(t *testing.T, seed uint64, then func([]*sim.Node)) {
	world, nodes := convergedFrom(t, 12, seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for _, n := range nodes[:4] {
		n.Stop()
		n.Start()
	}
	world.RunFor(2 * time.Second)
	for dose := range 14 {
		var planted []contact.Planted
		for range 600 {
			id := nodes[0].ID() + skipplus.ID(random.Uint64N(12_000))
			planted = append(planted, contact.Planted{Pointer: wire.Pointer{ID: id, Address: world.Address(100 + random.IntN(1000))}})
		}
		nodes[4+dose%8].Plant(planted, false)
		world.RunFor(1500 * time.Millisecond)
	}
	then(nodes)
	nodes = world.Up()
	settle(t, world, nodes)
	if world.RunFor(counted); warned(nodes) > 0 {
		t.Errorf("%d are warned", warned(nodes))
	}
}

func TestASiteThatMergesWithoutItsOldTieLosesTheMark(t *testing.T) {
	world, grid := converged(t, 7)
	site := newSite(world, 5)
	heal := world.Block(site, grid)
	for _, n := range site[:4] {
		n.Start(site[0].Address())
	}
	site[4].Start(site[0].Address(), grid[0].Address())
	mustStayMarked(t, world, site, time.Minute)
	site[4].Stop()
	world.RunFor(5 * time.Second)
	heal()
	world.Add(100, sim.FieldLink).Start(site[0].Address(), grid[0].Address())
	settle(t, world, world.Up())
	if world.RunFor(30 * time.Second); warned(world.Up()) > 0 {
		t.Errorf("%d are still warned", warned(world.Up()))
	}
}

func TestJunkPassesForWordOfASilentSeedOnlyForAMoment(t *testing.T) {
	for _, fleet := range []uint64{0, 1, 2, 14, 56} {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			world, nodes := convergedFrom(t, 64, *seed+fleet)
			for _, n := range nodes {
				n.Scramble([]wire.Pointer{nodes[1].Pointer()})
			}
			world.RunFor(10 * time.Second)
			for end := world.Now() + 80*time.Second; world.Now() < end; world.RunFor(time.Second) {
				if i := slices.IndexFunc(nodes, func(n *sim.Node) bool { return n.Status().Reach.SeedsSilent }); i >= 0 {
					t.Fatalf("at %v, %v is marked", world.Now(), nodes[i].ID())
				}
			}
		})
	}
}

func TestTheDeathOfAFifthNeitherMarksNorHoldsAnswers(t *testing.T) {
	const verdictAndRoute = 4500 * time.Millisecond
	for fleet := range uint64(6) {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			world, nodes := convergedFrom(t, 100, *seed+fleet)
			world.RunFor(counted)
			first := 16 * int(fleet)
			e := &exile{World: world, inside: slices.Concat(nodes[:first], nodes[first+20:]), rest: nodes[first : first+20], random: rand.New(rand.NewPCG(fleet, 0))}
			for _, n := range e.rest {
				n.PowerCut()
			}
			e.ask(6 * time.Second)
			e.Await(e.calls...)
			for _, c := range e.calls {
				if c.Answer.Partitioned || c.Answer.Outcome == search.NotFound && c.Ended-c.Began > verdictAndRoute {
					t.Fatalf("asked for %v from %v to %v: %+v", c.Range, c.Began, c.Ended, c.Answer)
				}
			}
		})
	}
}

func TestAHandfulNeverRememberMoreThanTheyAre(t *testing.T) {
	for fleet := range uint64(30) {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			world, nodes := convergedFrom(t, 16, *seed+fleet)
			world.RunFor(counted)
			for _, n := range nodes {
				if reach := n.Status().Reach; reach.Before > len(nodes) {
					t.Errorf("%v has %+v", n.ID(), reach)
				}
			}
		})
	}
}

// A far neighbor's view stands for a large part of the line, and is all but empty while that neighbor joins.
func TestRestartsOfFarNeighborsKeepTheCountClearOfAVote(t *testing.T) {
	world, nodes := converged(t, 600)
	for _, counter := range []*sim.Node{nodes[0], nodes[150], nodes[300], nodes[599]} {
		status := counter.Status()
		lowest, far := status.Reach.Now, slices.Concat(status.Neighbors[:3], status.Neighbors[len(status.Neighbors)-3:])
		for _, n := range nodes {
			if slices.ContainsFunc(far, func(p gateway.Neighbor) bool { return p.ID == n.ID() }) {
				n.Stop()
				n.Start()
			}
		}
		for range 200 {
			world.RunFor(20 * time.Millisecond)
			lowest = min(lowest, counter.Status().Reach.Now)
		}
		if lowest < status.Reach.Now*2/3 {
			t.Errorf("the count of %v fell from %d to %d", counter.ID(), status.Reach.Now, lowest)
		}
	}
}
