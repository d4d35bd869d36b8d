package census_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func newSite(world *sim.World, size skipplus.ID) (site []*sim.Node) {
	for id := range size {
		site = append(site, world.Add(1+id, sim.FieldLink))
	}
	return site
}

func joined(nodes []*sim.Node) (count int) {
	for _, n := range nodes {
		if n.Status().Joined {
			count++
		}
	}
	return count
}

func TestAFleetThatWasNeverCountedRejoinsWithoutItsSeeds(t *testing.T) {
	world, _ := converged(t, 2)
	site := newSite(world, 8)
	seeds := append(addresses(site[:2]...), world.Address(100))
	for _, n := range site {
		n.Start(seeds...)
	}
	world.RunFor(2 * time.Minute)
	for _, n := range site {
		n.PowerCut()
	}
	back := site[2:]
	for _, n := range back {
		n.Start(seeds...)
	}
	if world.RunFor(time.Minute); joined(back) != len(back) || warned(back) != len(back) {
		t.Errorf("of %d, %d have joined and %d are warned", len(back), joined(back), warned(back))
	}
}

func mustStayMarked(t *testing.T, world *sim.World, site []*sim.Node, period time.Duration) {
	t.Helper()
	for end := world.Now() + period; world.Now() < end; world.RunFor(time.Second) {
		for _, n := range site {
			if status := n.Status(); status.Joined && !status.Reach.Partitioned() {
				t.Fatalf("at %v, %v has joined and is not marked", world.Now(), n.ID())
			}
		}
	}
}

func TestASiteThatGivesUpASeedIsMarkedThroughoutUntilTheHeal(t *testing.T) {
	for size, second := range map[int]time.Duration{3: 70 * time.Minute, 24: 2 * time.Minute, 200: 2 * time.Minute} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			world, grid := converged(t, 8)
			site := newSite(world, skipplus.ID(size))
			heal := world.Block(site, grid)
			for run, lasts := range []time.Duration{80 * time.Second, second, time.Minute} {
				for _, n := range site {
					n.PowerCut()
				}
				site[0].Start(grid[0].Address())
				for _, n := range site[1:] {
					n.Start(site[0].Address())
				}
				mustStayMarked(t, world, site, lasts)
				if joined(site) != size {
					t.Fatalf("in run %d, %d have joined", run, joined(site))
				}
			}
			heal()
			settle(t, world, world.Nodes())
			if world.RunFor(30 * time.Second); warned(world.Nodes()) > 0 {
				t.Errorf("%d are still warned after the heal", warned(world.Nodes()))
			}
		})
	}
}

func TestAllOfASiteThatLacksTheSeedOfOneAreMarkedAlsoAfterARestart(t *testing.T) {
	for _, size := range []skipplus.ID{4, 12} {
		t.Run(fmt.Sprint(uint64(size)), func(t *testing.T) {
			world, grid := converged(t, 8)
			site := newSite(world, size)
			heal := world.Block(site, grid)
			for _, n := range slices.Concat(site[:1], site[2:]) {
				n.Start(site[0].Address())
			}
			for _, off := range []time.Duration{0, time.Minute, 0} {
				site[1].Start(site[0].Address(), grid[0].Address())
				mustStayMarked(t, world, site, time.Minute)
				for _, n := range site {
					if denial := n.Lookup(grid[5].ID()); denial.Outcome != search.NotFound || !denial.Partitioned {
						t.Fatalf("%v got %+v", n.ID(), denial)
					}
				}
				site[1].PowerCut()
				mustStayMarked(t, world, site, off)
			}
			heal()
			site[1].Start(site[0].Address(), grid[0].Address())
			settle(t, world, world.Nodes())
			if world.RunFor(time.Minute); warned(world.Nodes()) > 0 {
				t.Errorf("%d are still warned after the heal", warned(world.Nodes()))
			}
		})
	}
}

func TestNewcomersThatRestartBeforeFoundingStillWaitForASilentSeed(t *testing.T) {
	world, grid := converged(t, 2)
	site := newSite(world, 3)
	world.Block(site, grid)
	for run := range 3 {
		site[0].Start(grid[0].Address())
		for _, n := range site[1:] {
			n.Start(site[0].Address())
		}
		if world.RunFor(safety.StrandedAtMost - time.Second); joined(site) > 0 {
			t.Fatalf("after %d restarts, %d have joined", run, joined(site))
		}
		for _, n := range site {
			n.PowerCut()
		}
	}
}
