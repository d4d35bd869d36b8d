package chaos

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// afterHeal is how long the scans go on, which is enough for a small fleet to be exact again.
const afterHeal = 8 * time.Second

// planHeal cuts a side off once or twice, and mends the cut, while both sides ask about each other.
func (p *plan) planHeal() {
	p.plotted = true
	p.planFleetOf(8 + p.random.IntN(pick(p.random, []int{8, 24, 40})))
	t := p.newTroublemaker()
	side := t.smallSide()
	rest := slices.DeleteFunc(slices.Clone(t.machines), func(m *machine) bool { return slices.Contains(side, m) })
	for range pick(p.random, []int{1, 1, 1, 2}) {
		t.wait(0, verdictTakes)
		length := t.between(verdictTakes/2, pick(p.random, []time.Duration{2 * verdictTakes, 5 * verdictTakes}))
		healedAt := t.now + length
		t.lasting(length, scenario.Fault{Op: scenario.OpPartition, Group: t.group(side)})
		t.scan(side, t.anyOf(rest, 8), length+afterHeal)
		if t.oneIn(3) {
			t.scan(t.anyOf(rest, 4), t.anyOf(side, 4), length+afterHeal)
		}
		t.wait(0, length)
		pick(p.random, []func(side, rest []*machine){t.leaveBe, t.leaveBe, t.restartWithin, t.growApart})(side, rest)
		t.now = max(t.now, healedAt)
	}
	p.quietAt = max(t.now, t.busyUntil)
}

// smallSide is mostly at most a quarter of the fleet: a stretch of the line, or scattered. It never has the first gateway.
func (t *troublemaker) smallSide() []*machine {
	others := t.machines[1:]
	size := 1 + t.random.IntN(len(t.machines)/pick(t.random, []int{8, 4, 4, 2}))
	if size == 1 && !t.oneIn(4) {
		size = 2 // one that is alone denies nobody
	}
	if t.oneIn(2) {
		return t.anyOf(others, size)
	}
	return t.nearest(pick(t.random, others), others)[:size]
}

func (*troublemaker) leaveBe(_, _ []*machine) {}

// restartWithin restarts a gateway of the side, with its disk.
func (t *troublemaker) restartWithin(side, _ []*machine) {
	m := pick(t.random, side)
	t.cutPower(m)
	t.wait(0, time.Second)
	t.boot(m, scenario.DiskKept)
}

// growApart has newcomers join the rest, whose ids the side's rosters then lack.
func (t *troublemaker) growApart(side, rest []*machine) {
	newcomers := t.newcomersAmong([]*machine{pick(t.random, rest)})
	for _, m := range newcomers {
		t.start(m)
	}
	t.scan(side, newcomers, t.busyUntil-t.now)
}
