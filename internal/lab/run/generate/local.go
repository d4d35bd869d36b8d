package generate

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The scenarios here put one gateway, or a few, in trouble that lasts, and ask about it and its surroundings.

// troubleLength is twice P4's 30 s, and a window more.
const troubleLength = 70 * time.Second

// neighborsOf returns a gateway's SKIP+ neighbors in the whole fleet.
func (b *builder) neighborsOf(gateway int) (neighbors []int) {
	for _, place := range oracle.Fleet(skipplus.DefaultNetwork, b.Members(scenario.GroupAll))[gateway] {
		neighbors = append(neighbors, int(place))
	}
	return neighbors
}

// askAbout has clients ask for gateways, and a quarter as often for their feeders.
func (b *builder) askAbout(from, to time.Duration, perSecond float64, gateways []int, tag string) {
	b.askFor(from, to, perSecond, gateways, tag)
	b.listFeeders(from, to, perSecond/4, gateways)
}

// distantSurvivor has a round trip of 1.7 to 3 s. It loses the area around it, and all its neighbors but one.
func distantSurvivor(b *builder) {
	dark, field := b.darkArea(), scenario.FieldLink()
	survivor := b.group("survivor", b.sample(dark, 1))
	distant := field
	distant.Delay = b.millis(1700, 3000)/2 - field.Delay - 2*field.Jitter
	b.putOn(survivor, "distant", distant)
	neighbors := b.neighborsOf(survivor[0])
	spared := b.sample(neighbors, 1)
	if outside := without(neighbors, dark); len(outside) > 0 {
		spared = b.sample(outside, 1)
	}
	b.quiet("calm", calmLength)
	b.repair("storm", 3*repairLength, func(from time.Duration) {
		b.cutPower(from, without(slices.Concat(dark, without(neighbors, dark)), slices.Concat(survivor, spared)))
	})
	b.askAbout(0, b.Length, 8, survivor, "survivor")
}

// unreachableNeighbors cuts a gateway off from its SKIP+ neighbors, and from nobody else.
func unreachableNeighbors(b *builder) {
	shunned := b.group("shunned", []int{b.anyone()})
	b.group("neighbors", b.neighborsOf(shunned[0]))
	b.blockedFor([][2]string{{"shunned", "neighbors"}, {"neighbors", "shunned"}}, false)
	b.askAbout(0, b.Length, 8, shunned, "shunned")
}

// blockedPairs deals the fleet into groups at random, and has each unable to reach one other. So about
// one pair in forty is blocked, whatever the fleet's size. A quarter of the blocks are one way.
func blockedPairs(b *builder) {
	count := min(2*(18+b.random.IntN(5)), len(b.fleet)&^1)
	groups := make([][]int, count)
	for i, gateway := range b.shuffled() {
		groups[i%count] = append(groups[i%count], gateway)
	}
	var blocks [][2]string
	for i := 0; i < count; i += 2 {
		one, other := fmt.Sprintf("pair%d-a", i/2), fmt.Sprintf("pair%d-b", i/2)
		b.group(one, groups[i])
		b.group(other, groups[i+1])
		if blocks = append(blocks, [2]string{one, other}); !b.oneIn(4) {
			blocks = append(blocks, [2]string{other, one})
		}
	}
	b.blockedFor(blocks, true)
}

// blockedFor drops what the first of each two groups sends to the second, and later mends that.
func (b *builder) blockedFor(blocks [][2]string, rollout bool) {
	apply := func(at time.Duration, op scenario.Op) {
		for _, block := range blocks {
			b.onLinks(at, op, block[0]).To = block[1]
		}
	}
	b.quiet("calm", calmLength)
	b.phase("blocked", troubleLength, func(from, to time.Duration) {
		if apply(from, scenario.OpBlock); rollout {
			b.usualRollout(from, to)
		}
	})
	b.repair("mended", longRepairLength, func(from time.Duration) { apply(from, scenario.OpUnblock) })
}

// crashLoop has one gateway crash for good, while the farthest neighbor of the one beside it starts and crashes over and over.
func crashLoop(b *builder) {
	place := 1 + b.random.IntN(len(b.fleet)-2)
	victim, flank := b.group("crashed", []int{place}), place+pickOne(b.random, -1, 1)
	neighbors := without(b.neighborsOf(flank), victim)
	if len(neighbors) == 0 {
		neighbors = []int{2*place - flank}
	}
	looper := b.group("looping", []int{pickOne(b.random, slices.Min(neighbors), slices.Max(neighbors))})
	b.chooseHubs(b.others(slices.Concat(victim, looper)))
	b.quiet("calm", calmLength)
	b.phase("loop", calmLength+troubleLength, func(from, to time.Duration) {
		up, down := b.millis(500, 1500), b.millis(3000, 5000)
		for at := from; at+down < to; at += down + up {
			b.cutPower(at, looper)
			b.add(looper[0], b.start(at+down, looper[0], scenario.DiskKept))
		}
		crash := from + b.millis(7000, 10_000)
		b.cutPower(crash, victim)
		b.askAbout(crash, to, 20, victim, "crashed")
	})
	b.repair("rest", repairLength, func(time.Duration) {})
}

// smallBudget has a gateway join with the least budget and the longest round that are allowed.
func smallBudget(b *builder) {
	frugal := b.group("frugal", b.sample(b.others(b.hubs), 1))
	g := &b.fleet[frugal[0]]
	g.Up, g.Round, g.RoundDatagrams = false, scenario.MaxRound, scenario.MinDatagrams
	b.quiet("calm", calmLength)
	b.repair("join", 3*repairLength, func(from time.Duration) { b.add(frugal[0], b.start(from, frugal[0], scenario.DiskEmpty)) })
	b.askAbout(calmLength, b.Length, 8, frugal, "frugal")
}
