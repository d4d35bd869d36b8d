package chaos

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// foundingTakes is enough for a new fleet to be founded and acknowledged, on field links.
	foundingTakes = 20 * time.Second
	// slowestLap is the longest that a starved machine takes to give each of its processes a full turn. P8 covers 1.5 s.
	slowestLap = time.Second
	// fullTurn is the most work that a process does in one turn.
	fullTurn = 2 * time.Millisecond
	// leastShare of a core keeps a turn short in which many requests are taken.
	leastShare = 0.01
)

// planColdStart starts everyone within moments, and asks about them as they are acknowledged.
func (p *plan) planColdStart() {
	p.plotted = true
	size := 4 + p.random.IntN(pick(p.random, []int{8, 30, 60}))
	p.planFleetOf(size)
	s := p.scenario
	for i := range s.Fleet {
		s.Fleet[i].Up = false
	}
	t := p.newTroublemaker()
	if !p.oneIn(3) {
		t.starveAll(min(size, pick(p.random, []int{1, 4, 16, size})))
	}
	t.found(t.machines, scenario.DiskEmpty)
	t.scan(t.machines, t.anyOf(t.machines, 16), max(foundingTakes, t.busyUntil))
	p.quietAt = t.busyUntil
}

// starveAll has so many gateways share each core, and steals most of every core while the fleet is founded.
func (t *troublemaker) starveAll(sharing int) {
	t.scenario.Machines = scenario.Machines{Gateways: sharing, Speed: 1}
	lap := t.between(slowestLap/4, slowestLap)
	left := max(float64(sharing)*fullTurn.Seconds()/lap.Seconds(), leastShare)
	t.lasting(t.between(foundingTakes/2, 2*foundingTakes), scenario.Fault{Op: scenario.OpSteal, Group: scenario.GroupAll, Share: 1 - left})
}

// found starts gateways that know only one another: all through the first few, each through an earlier one, or each through the one before.
func (t *troublemaker) found(fleet []*machine, disk scenario.Disk) {
	hubs := min(len(fleet), pick(t.random, []int{1, 2, 3}))
	seedOf := pick(t.random, []func(i int) int{
		func(int) int { return t.random.IntN(hubs) },
		func(int) int { return t.random.IntN(hubs) },
		func(i int) int { return t.random.IntN(i) },
		func(i int) int { return i - 1 },
	})
	gap := pick(t.random, []time.Duration{0, 20 * time.Millisecond, 200 * time.Millisecond})
	for i, m := range fleet {
		seed := fleet[(i+1)%hubs]
		if i >= hubs {
			seed = fleet[seedOf(i)]
		}
		m.up = true
		t.add(scenario.Fault{Op: scenario.OpStart, ID: m.id, Slot: m.slot, Disk: disk, Seeds: []scenario.Slot{seed.slot}})
		t.wait(0, gap)
	}
}
