package chaos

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
