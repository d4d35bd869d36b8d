package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// house restarts some gateways as those of one process.
func (f *fleet) house(site []*sim.Node) {
	for _, n := range site {
		for _, mate := range site {
			n.Config.Housemates = append(n.Config.Housemates, mate.ID())
		}
		n.PowerCut()
		n.Start(f.nodes[0].Address())
	}
	f.RunFor(45 * time.Second)
}

func TestAProcessOfSeveralGatewaysThatLosesItsLinkReportsNobodyDown(t *testing.T) {
	for _, size := range []int{2, 5, 16} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(size, "/", seed), func(t *testing.T) {
				f := newSeededFleet(t, 4, seed)
				site := f.feeder(2)[:size]
				f.house(site)
				views := []*view{f.watch(site[0], skipplus.WholeLine), f.watch(site[1], feederRange(1))}
				f.mustBeTrueIn(5*time.Second, views...)
				f.RunFor(time.Minute)
				heal := f.Partition(site)
				f.RunFor(4500 * time.Millisecond)
				for _, v := range views {
					if v.synced || v.count(watch.Stale) != 1 {
						t.Errorf("synced: %t, and stale %d times", v.synced, v.count(watch.Stale))
					}
				}
				f.RunFor(20 * time.Second)
				heal()
				f.mustBeTrueIn(time.Minute, views...)
				for _, v := range views {
					if v.count(watch.Down) > 0 {
						t.Errorf("%d gateways were reported down", v.count(watch.Down))
					}
				}
			})
		}
	}
}

func TestAProcessOfSeveralGatewaysTakesNoVerdictThatItsOwnLinkExplains(t *testing.T) {
	for name, fault := range map[string]func(f *fleet, site, rest []*sim.Node) (heal func()){
		"it cannot send":    func(f *fleet, site, rest []*sim.Node) func() { return f.Block(site, rest) },
		"it cannot receive": func(f *fleet, site, rest []*sim.Node) func() { return f.Block(rest, site) },
		"a search is under way": func(f *fleet, site, _ []*sim.Node) func() {
			defer f.Partition(f.feeder(1)[15:])()
			f.RunFor(1400 * time.Millisecond)
			return f.Partition(site)
		},
	} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				f := newSeededFleet(t, 4, seed)
				site := f.feeder(2)[:2+seed]
				f.house(site)
				v := f.watch(site[0], skipplus.WholeLine)
				f.mustBeTrueIn(5*time.Second, v)
				f.RunFor(time.Duration(seed) * 300 * time.Millisecond)
				heal := fault(f, site, slices.DeleteFunc(slices.Clone(f.nodes), func(n *sim.Node) bool { return slices.Contains(site, n) }))
				f.RunFor(4500 * time.Millisecond)
				if v.synced {
					t.Error("it is still synced")
				}
				f.RunFor(time.Minute)
				heal()
				if f.mustBeTrueIn(time.Minute, v); v.count(watch.Down) > 0 {
					t.Errorf("%d gateways were reported down", v.count(watch.Down))
				}
			})
		}
	}
}

func TestAProcessOfSeveralGatewaysSeesADeathInTime(t *testing.T) {
	f := newFleet(t, 4)
	f.house(f.feeder(2))
	v := f.watch(f.feeder(2)[0], skipplus.WholeLine)
	f.mustBeTrueIn(5*time.Second, v)
	for _, n := range f.feeder(1)[12:] {
		n.PowerCut()
	}
	f.mustBeTrueIn(7*time.Second, v)
	if v.count(watch.Stale) > 0 {
		t.Error("it turned stale")
	}
}
