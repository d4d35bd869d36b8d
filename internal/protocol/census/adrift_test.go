package census_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// driftingSite is too large to be marked for one silent seed. Its first gateway is its only tie to the grid.
type driftingSite struct {
	*sim.World
	site, grid []*sim.Node
	heal       func()
}

func newDriftingSite(t *testing.T, arrange func(d *driftingSite)) *driftingSite {
	world, grid := converged(t, 8)
	d := &driftingSite{World: world, site: newSite(world, 24), grid: grid}
	d.heal = world.Block(d.site, grid)
	d.site[0].Start(grid[0].Address())
	for _, n := range d.site[1:] {
		n.Start(d.site[0].Address())
	}
	arrange(d)
	if mustStayMarked(t, world, d.site, 80*time.Second); joined(d.site) != len(d.site) {
		t.Fatalf("%d have joined", joined(d.site))
	}
	return d
}

func (d *driftingSite) mustLoseTheMark(t *testing.T, nodes []*sim.Node) {
	t.Helper()
	settle(t, d.World, nodes)
	if d.RunFor(30 * time.Second); warned(nodes) > 0 {
		t.Errorf("%d are still warned", warned(nodes))
	}
}

func TestALargeSiteStaysMarkedWhileTheGatewayWithItsSeedIsOff(t *testing.T) {
	for name, arrange := range map[string]func(*driftingSite){
		"as it is": func(*driftingSite) {},
		"its neighbors expect a size": func(d *driftingSite) {
			for _, n := range d.site[1:12] {
				n.Config.ExpectGateways = 100
				n.Start(d.site[0].Address())
			}
		},
		"one does not wait for the seed": func(d *driftingSite) { d.site[5].Start(d.site[0].Address(), d.site[5].Address()) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriftingSite(t, arrange)
			d.site[0].Stop()
			mustStayMarked(t, d.World, d.site[1:], time.Minute)
			d.site[20].Start(d.site[19].Address())
			newcomer := d.Add(100, sim.FieldLink)
			d.Block([]*sim.Node{newcomer}, d.grid)
			newcomer.Start(d.site[19].Address())
			mustStayMarked(t, d.World, append(slices.Clone(d.site[1:]), newcomer), time.Minute)
			d.site[0].Start(d.grid[0].Address())
			mustStayMarked(t, d.World, d.site, time.Minute)
		})
	}
}

func TestALargeSiteLosesTheMarkWhenItsSeedIsCorrected(t *testing.T) {
	d := newDriftingSite(t, func(*driftingSite) {})
	d.site[0].Start(d.site[1].Address())
	d.mustLoseTheMark(t, d.site)
}

func TestALargeSiteKeepsTheMarkUntilBothOfItsSilentSeedsAreCorrected(t *testing.T) {
	for name, order := range map[string][2]int{"the lower first": {0, 9}, "the higher first": {9, 0}} {
		t.Run(name, func(t *testing.T) {
			d := newDriftingSite(t, func(d *driftingSite) {
				d.site[9].Start(d.grid[1].Address())
				d.site[10].Start(d.site[0].Address(), d.site[9].Address())
			})
			d.site[order[0]].Start(d.site[1].Address())
			mustStayMarked(t, d.World, d.site, time.Minute)
			d.site[order[1]].Start(d.site[1].Address())
			d.mustLoseTheMark(t, d.site)
		})
	}
}

func TestALargeSiteThatMergesWithoutItsOldTieLosesTheMarkForGood(t *testing.T) {
	d := newDriftingSite(t, func(*driftingSite) {})
	d.site[0].Stop()
	d.grid[0].Stop()
	d.RunFor(time.Minute)
	d.heal()
	d.Add(100, sim.FieldLink).Start(d.site[1].Address(), d.grid[1].Address())
	d.mustLoseTheMark(t, d.Up())
	d.site[0].Start(d.grid[0].Address())
	newcomer := d.Add(101, sim.FieldLink)
	newcomer.Start(d.site[0].Address())
	settle(t, d.World, d.Up())
	if d.RunFor(30 * time.Second); warned(d.Up()) > warned(d.site[:1]) { // its own seed is still silent
		t.Errorf("after its return, %d are warned", warned(d.Up()))
	}
}
