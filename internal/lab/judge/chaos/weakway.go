package chaos

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// weakBridgeLasts is long enough for verdicts on both sides, and for any doubt that is not renewed to lapse.
const weakBridgeLasts = 7 * verdictTakes

// planWeakBridges walls a district off, but for one or two gateways that are as weak as P8 allows. Some die beside the wall.
// P8 covers a gateway beyond it only for a bridge, or if it is a bridge's neighbor, so those are asked about.
func (p *plan) planWeakBridges() {
	p.planFleetOf(12 + p.random.IntN(pick(p.random, []int{12, 36, 36, 84})))
	t := p.newTroublemaker()
	size := mostBridges + 1 + t.random.IntN(len(t.machines)/2)
	district := t.nearest(pick(t.random, t.machines), t.machines)[:size]
	if t.oneIn(5) {
		district = t.anyOf(t.machines, size) // a carrier's gateways lie all along the line
	}
	bridges := t.anyOf(district, pick(t.random, []int{1, 1, 1, 2}))
	behind, rest := without(district, bridges), without(t.machines, district)
	var known []*machine
	for _, bridge := range bridges {
		t.weaken(bridge, longestOneWay/time.Duration(len(bridges)))
		known = append(known, without(t.neighbors(bridge), slices.Concat(known, bridges))...)
	}

	t.wait(0, verdictTakes)
	began, length := t.now, t.between(3*verdictTakes, weakBridgeLasts)
	t.blockBetween(behind, rest, length)
	t.scan(t.anyOf(behind, 6), t.anyOf(without(known, behind), 6), length)
	t.scan(t.anyOf(rest, 6), t.anyOf(without(known, rest), 6), length)
	t.scan(t.anyOf(behind, 4), t.anyOf(behind, 3), length)
	t.scan(t.anyOf(rest, 4), t.anyOf(rest, 3), length)
	t.scan(bridges, t.anyOf(t.machines, 2), length)
	for _, m := range t.anyOf(known, pick(t.random, []int{0, 0, 1, 3})) {
		t.now = began + t.between(0, length/2)
		t.stop(m)
	}
	p.quietAt = began + length
	p.scenario.Length, p.mendedAt = p.quietAt, p.quietAt
}

// planLastingWall has a wall stand for long, in a fleet so large that few know its bridge. Gateways restart and join beside it, and it may grow.
// Each side asks about itself too, since a denial from the other can leak back across the bridge.
func (p *plan) planLastingWall() {
	p.planFleetOf(24 + p.random.IntN(pick(p.random, []int{24, 72, 136})))
	t := p.newTroublemaker()
	district := t.nearest(pick(t.random, t.machines), t.machines)[:3+t.random.IntN(len(t.machines)/pick(t.random, []int{2, 4, 12}))]
	bridge := pick(t.random, district)
	if t.oneIn(2) {
		bridge = pick(t.random, t.neighbors(bridge)) // it may lie far off, and know only one or two of the district
	}
	if t.oneIn(3) {
		t.weaken(bridge, longestOneWay)
	}
	behind, rest, known := without(district, []*machine{bridge}), without(t.machines, append([]*machine{bridge}, district...)), t.neighbors(bridge)

	length := t.between(weakBridgeLasts, 2*weakBridgeLasts)
	first := behind[:pick(t.random, []int{len(behind), len(behind), len(behind) / 2})]
	t.blockBetween(first, without(t.machines, append([]*machine{bridge}, first...)), length)
	if len(first) < len(behind) {
		t.wait(0, length/2)
		t.blockBetween(behind, rest, length-t.now)
	}
	t.now = pick(t.random, []time.Duration{0, t.between(0, length-2*verdictTakes)})
	period := min(length-t.now, weakBridgeLasts)
	t.scan(t.anyOf(behind, 6), t.anyOf(without(known, behind), 6), period)
	t.scan(t.anyOf(rest, 6), t.anyOf(without(known, rest), 6), period)
	t.scan(t.anyOf(behind, 8), t.anyOf(behind, 8), period)
	t.scan(t.anyOf(rest, 8), t.anyOf(rest, 8), period)
	t.scan([]*machine{bridge}, t.anyOf(t.machines, 8), period)
	p.quietAt = length
	p.scenario.Length, p.mendedAt = length, length
	for _, subject := range t.anyOf(known, pick(t.random, []int{0, 2, 4})) {
		if kin := without(t.neighbors(subject), append(known, bridge)); len(kin) > 0 {
			t.wait(0, verdictTakes)
			t.restartBeside(kin[0], [][]*machine{behind, rest})
		}
	}
}

// restartBeside restarts a gateway, with a seed on its own side of a wall.
func (t *troublemaker) restartBeside(m *machine, sides [][]*machine) {
	if t.now >= t.quietAt || !t.mayLose(m) {
		return
	}
	side := sides[slices.IndexFunc(sides, func(side []*machine) bool { return slices.Contains(side, m) })]
	t.add(scenario.Fault{Op: scenario.OpStop, ID: m.id})
	t.add(scenario.Fault{Op: scenario.OpStart, ID: m.id, Slot: m.slot, Disk: scenario.DiskKept, Seeds: []scenario.Slot{pick(t.random, side).slot}})
}

// planWeakWay leaves a gateway one neighbor that is as weak as P8 allows. One of the two may fade just as word of it is due.
func (p *plan) planWeakWay() {
	p.planFleetOf(pick(p.random, []int{4, 8, 16, 32}) + p.random.IntN(8))
	t := p.newTroublemaker()
	way := t.machines[0]
	subject := pick(t.random, t.neighbors(way))
	quick := t.weaken(way, longestOneWay)

	t.wait(0, verdictTakes)
	began, length := t.now, t.between(3*verdictTakes, 5*verdictTakes)
	t.blockBetween([]*machine{subject}, without(t.machines, []*machine{way, subject}), length)
	p.quietAt = began + length
	p.scenario.Length, p.mendedAt = p.quietAt, p.quietAt
	p.askOfAll(subject, began)
	if t.wait(0, verdictTakes); quick && t.oneIn(2) {
		fading := t.group([]*machine{pick(t.random, []*machine{way, subject})})
		t.lasting(longestFade, scenario.Fault{Op: scenario.OpDegrade, Group: fading, Extra: scenario.Link{Loss: 1}})
	}
	if t.oneIn(3) {
		t.orphan(subject, nil)
	}
}

// weaken gives a gateway a narrow, slow or lossy link, or a small budget. No path through it takes longer than a time one way.
// It reports whether its round trips stay under a second, so that P8 covers a fade besides.
func (t *troublemaker) weaken(m *machine, longest time.Duration) (quick bool) {
	s, link := t.scenario, links["field"]
	g := &s.Fleet[slices.Index(t.machines, m)]
	usual := link.Delay + link.Jitter
	narrow := func() { link.KbitPerSecond = pick(t.random, []float64{64, 64, 128}) }
	slow := func() {
		way := pick(t.random, []time.Duration{longestOneWay / 4, longest / 2, longest, longest}) - usual
		link.Jitter = t.between(0, way/8)
		link.Delay = way - link.Jitter
	}
	lossy := func() { link.Loss = pick(t.random, []float64{0.05, 0.1}) }
	frugal := func() {
		g.Round = pick(t.random, []time.Duration{s.Budget().Round, 250 * time.Millisecond, scenario.MaxRound})
		g.RoundDatagrams = scenario.MinDatagrams
	}
	for range pick(t.random, []int{1, 1, 2}) {
		pick(t.random, []func(){narrow, narrow, slow, slow, lossy, frugal})()
	}
	g.Link = fmt.Sprintf("weak%d", g.Slot)
	s.Links[g.Link] = link
	roundTrip := 2 * (link.Delay + link.Jitter + usual)
	t.stretch = max(t.stretch, scenario.StretchFor(roundTrip*(longestOneWay/longest)))
	return roundTrip <= time.Second
}

// blockBetween parts two groups for a while, mostly both ways.
func (t *troublemaker) blockBetween(some, others []*machine, length time.Duration) {
	inside, outside := t.group(some), t.group(others)
	out, in := scenario.Fault{Op: scenario.OpBlock, Group: inside, To: outside}, scenario.Fault{Op: scenario.OpBlock, Group: outside, To: inside}
	t.lasting(length, pick(t.random, [][]scenario.Fault{{out, in}, {out, in}, {out}, {in}})...)
}

func without(all, some []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return slices.Contains(some, m) })
}
