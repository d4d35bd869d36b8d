package chaos

import (
	"slices"
	"time"
)

const mostBridges = 3

// planBridge blocks a district from the rest, but for a few of its gateways. Those ask about both sides, and the sides about each other.
func (p *plan) planBridge() {
	p.plotted = true
	p.planFleetOf(16 + p.random.IntN(pick(p.random, []int{16, 48, 104})))
	t := p.newTroublemaker()
	size := mostBridges + 2 + t.random.IntN(len(t.machines)/pick(t.random, []int{4, 4, 2}))
	district := t.nearest(pick(t.random, t.machines), t.machines)[:size]
	bridges := t.anyOf(district, 1+t.random.IntN(mostBridges))
	behind, rest := without(district, bridges), without(t.machines, district)

	t.wait(0, verdictTakes)
	length := t.between(verdictTakes, 6*verdictTakes)
	t.blockBetween(behind, rest, length)
	t.scan(bridges, t.anyOf(t.machines, 16), length+afterHeal)
	t.scan(t.anyOf(behind, 4), t.anyOf(rest, 8), length+afterHeal)
	t.scan(t.anyOf(rest, 4), t.anyOf(behind, 8), length+afterHeal)
	p.quietAt = t.busyUntil
}

// longestTie outlasts every lease, and the audits that forget a loss.
const longestTie = 90 * time.Second

// planTie blocks a district for long, but for one pair of neighbors or one bridge on either side.
// Gateways may die as the block begins, and stop or restart while it stands.
func (p *plan) planTie() {
	p.plotted = true
	p.planFleetOf(16 + p.random.IntN(pick(p.random, []int{16, 32, 64})))
	t := p.newTroublemaker()
	district := t.nearest(pick(t.random, t.machines), t.machines)[:3+t.random.IntN(len(t.machines)/3)]
	rest := without(t.machines, district)
	var inner, outer []*machine
	for len(outer) == 0 {
		inner = t.anyOf(district, 1)
		outer = t.anyOf(without(t.neighbors(inner[0]), district), 1)
	}

	t.wait(0, verdictTakes)
	began, length := t.now, pick(t.random, []time.Duration{t.between(verdictTakes, longestTie), longestTie})
	p.quietAt = began + length
	switch t.random.IntN(4) {
	case 0:
		t.blockBetween(without(district, inner), rest, length)
	case 1:
		t.blockBetween(district, without(rest, outer), length)
	default:
		t.blockBetween(without(district, inner), rest, length)
		t.blockBetween(inner, without(rest, outer), length)
	}
	sides, others := [][]*machine{district, rest}, t.anyOf(without(t.machines, slices.Concat(inner, outer)), 4)
	for _, m := range others[:pick(t.random, []int{0, 0, 1, 2})] {
		t.stop(m)
	}
	for _, m := range others[2:][:t.random.IntN(3)] {
		if t.wait(0, length/3); t.oneIn(2) {
			t.stop(m)
		} else {
			t.restartBeside(m, sides)
		}
	}
	// One pair carries little, so the sides take turns.
	for t.now = began; t.now < began+length; t.now += verdictTakes {
		t.scan(t.anyOf(pick(t.random, sides), 6), t.anyOf(pick(t.random, sides), 12), verdictTakes)
	}
	p.quietAt = t.busyUntil
}
