package census_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// untiedSite was founded while its tie could not reach the grid. The tie has since died, and the others' seeds all answer.
func untiedSite(t *testing.T, size, gridSize int) *driftingSite {
	world, grid := converged(t, gridSize)
	site := newSite(world, skipplus.ID(size+1))
	d := &driftingSite{World: world, site: site[:size], grid: grid, heal: world.Partition(grid)}
	site[size].Start(grid[0].Address())
	d.start()
	site[2].Start(site[0].Address(), site[size].Address())
	mustStayMarked(t, world, site, 80*time.Second)
	site[size].PowerCut()
	world.RunFor(5 * time.Second)
	return d
}

func (d *driftingSite) start() {
	for _, n := range d.site {
		n.Start(d.site[0].Address(), d.site[1].Address())
	}
}

func TestASiteThatRestartsWithoutItsTieStaysMarked(t *testing.T) {
	for _, size := range []int{5, 24} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			d := untiedSite(t, size, 8)
			for _, n := range d.site {
				n.Stop()
			}
			d.RunFor(time.Second)
			d.start()
			if mustStayMarked(t, d.World, d.site, 2*time.Minute); joined(d.site) != size {
				t.Fatalf("%d have joined", joined(d.site))
			}
		})
	}
}

// smallUntiedSite had a tie that reached one of its two seeds.
func smallUntiedSite(t *testing.T, size, gridSize int) *driftingSite {
	world, grid := converged(t, gridSize)
	site := newSite(world, skipplus.ID(size+1))
	d := &driftingSite{World: world, site: site[:size], grid: grid, heal: world.Partition(grid)}
	d.start()
	site[size].Start(site[0].Address(), grid[0].Address())
	mustStayMarked(t, world, site, time.Minute)
	site[size].Stop()
	world.RunFor(5 * time.Second)
	return d
}

func (d *driftingSite) grow(by int) {
	for range by {
		d.site = append(d.site, d.Add(d.site[len(d.site)-1].ID()+100, sim.FieldLink))
		d.Block(d.site[len(d.site)-1:], d.grid)
		d.Block(d.grid, d.site[len(d.site)-1:])
		d.site[len(d.site)-1].Start(d.site[0].Address())
	}
}

func TestASiteThatOutgrowsTheWordOfItsTieStaysMarked(t *testing.T) {
	d := smallUntiedSite(t, 4, 8)
	d.grow(16)
	d.mustBeMarkedAfter(t, time.Minute)
}

func TestASiteThatStartsLargeIsMarkedForItsTie(t *testing.T) {
	world, grid := converged(t, 8)
	d := &driftingSite{World: world, site: newSite(world, 24), grid: grid, heal: world.Partition(grid)}
	d.start()
	d.site[23].Start(d.site[0].Address(), grid[0].Address())
	d.mustBeMarkedAfter(t, 90*time.Second)
}

// mustBeMarkedAfter is expected to fail.
func (d *driftingSite) mustBeMarkedAfter(t *testing.T, period time.Duration) {
	t.Helper()
	if d.RunFor(period); joined(d.site) != len(d.site) {
		t.Fatalf("%d have joined", joined(d.site))
	}
	var shown error
	if unmarked := len(d.site) - warned(d.site); unmarked > 0 {
		shown = fmt.Errorf("%d are not marked", unmarked)
	}
	knownbug.Always(t, "r023-site-without-its-fleet-is-unmarked", shown)
}

func TestAFleetOutgrowsTheSilentSeedOfAFounderThatHasGone(t *testing.T) {
	d := smallUntiedSite(t, 4, 8)
	for _, n := range d.grid {
		n.PowerCut()
	}
	d.grow(24)
	d.mustLoseTheMark(t, d.site)
}

func TestALargeSiteLosesTheMarkOnceMostSeedsOfItsHeadAnswer(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: *seed})
	d := &driftingSite{World: world, site: newSite(world, 27)}
	head, centers := d.site[0], d.site[24:]
	head.Start(addresses(centers...)...)
	for _, n := range d.site[1:24] {
		n.Start(head.Address())
	}
	mustStayMarked(t, world, d.site[:24], 80*time.Second)
	for _, n := range centers[:2] {
		n.Start(addresses(centers[:2]...)...)
	}
	d.mustLoseTheMark(t, d.Up())
}

func TestANewFleetWhoseCommonSeedIsOffOutgrowsItsMark(t *testing.T) {
	for _, founders := range []int{2, 3, 6} {
		t.Run(fmt.Sprint(founders), func(t *testing.T) {
			t.Parallel()
			world := sim.NewWorld(sim.Settings{Seed: *seed})
			nodes := newSite(world, 41)
			d, off := &driftingSite{World: world, site: nodes[:40]}, nodes[40]
			nodes[0].Start()
			for i, n := range d.site[1:] {
				if n.Start(nodes[0].Address(), off.Address()); i+2 == founders {
					world.RunFor(2 * time.Minute)
				}
			}
			d.mustLoseTheMark(t, d.site)
		})
	}
}

func TestASmallSiteThatDoublesAndRestartsWithoutItsTieStaysMarked(t *testing.T) {
	d := smallUntiedSite(t, 2, 8)
	d.grow(4)
	mustStayMarked(t, d.World, d.site, time.Minute)
	d.start()
	mustStayMarked(t, d.World, d.site, time.Minute)
}

func TestASiteThatMergesWithASmallerFleetWithoutItsTieLosesTheMark(t *testing.T) {
	for name, found := range map[string]func(*testing.T, int, int) *driftingSite{"no seed answered": untiedSite, "one did": smallUntiedSite} {
		t.Run(name, func(t *testing.T) {
			d := found(t, 6, 4)
			d.heal()
			d.Add(100, sim.FieldLink).Start(d.site[0].Address(), d.grid[0].Address())
			d.mustLoseTheMark(t, d.Up())
		})
	}
}
