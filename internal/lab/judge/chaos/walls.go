package chaos

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// wallsTail is how long requests go on after the faults of an aimed run.
const wallsTail = 12 * time.Second

// planWalls draws only the shapes that come nearest to denying the living, which are rare in the wide search.
func (p *plan) planWalls(seed uint64) {
	p.mode, p.varieties, p.plotted = Clean, []Variety{Links, Pairs}, true
	switch {
	case seed%12 == 3:
		p.mode = Garbage // that draws poor links too
		p.planLastingWall()
	case seed%3 == 1:
		p.mode = Garbage
		p.planWeakBridges()
	case seed%3 == 2:
		p.mode = Garbage
		p.planWeakWay()
	case seed%4 == 0:
		p.planFleetOf(6 + p.random.IntN(20))
		p.planSurvivor()
	default:
		p.planFleetOf(3 + p.random.IntN(4))
		p.planSlowRelay(func(t *troublemaker) []*machine { return t.machines[1:] })
	}
	p.mode = Clean // none plants garbage, so every promise holds
	p.finish()
}

// planLifeline is a slow relay in a fleet that is large enough for each gateway to have many neighbors, of which that relay is one.
func (p *plan) planLifeline() {
	p.mode, p.varieties, p.plotted = Clean, []Variety{Links, Pairs}, true
	p.planFleetOf(32 + p.random.IntN(48))
	p.planSlowRelay(func(t *troublemaker) []*machine { return t.neighbors(t.machines[0]) })
	p.finish()
}

// planSlowRelay leaves a gateway only a slow way to some or all others, while a few restart, stop or fade.
func (p *plan) planSlowRelay(subjects func(*troublemaker) []*machine) {
	t, s := p.newTroublemaker(), p.scenario
	p.quietAt = p.between(3*time.Second, 8*time.Second)
	s.Length = p.quietAt + wallsTail
	p.mendedAt = s.Length
	p.varyLinks()
	if i := slices.IndexFunc(s.Fleet, func(g scenario.Gateway) bool { return g.Link == "link0" }); !p.oneIn(4) {
		s.Fleet[0].Link, s.Fleet[i].Link = s.Fleet[i].Link, s.Fleet[0].Link
	}
	for range p.random.IntN(3) {
		p.fade(pick(p.random, s.Fleet).ID)
	}
	subject := pick(p.random, subjects(t))
	t.wait(0, p.quietAt)
	t.wall(subject, p.oneIn(3))
	for t.now = p.between(0, p.quietAt); t.now < p.quietAt; t.wait(0, 4*time.Second) {
		pick(p.random, []func(*machine){t.stop, t.restart, t.restart, t.start})(pick(p.random, t.machines))
	}
	p.askOfAll(subject, 0)
	for at := time.Duration(0); at < s.Length; at += p.between(0, time.Second) {
		p.asks = append(p.asks, ask{at: at, origins: []skipplus.ID{subject.id}, ids: skipplus.Only(pick(p.random, s.Fleet).ID)})
	}
}

// wall blocks a gateway from all others but the first, or from only the nearest few, until the end.
func (t *troublemaker) wall(subject *machine, onlySome bool) {
	others := slices.DeleteFunc(t.nearest(subject, t.machines[1:]), func(m *machine) bool { return m == subject })
	if onlySome {
		others = others[:1+t.random.IntN(len(others))]
	}
	one, rest := t.group([]*machine{subject}), t.group(others)
	out, in := scenario.Fault{Op: scenario.OpBlock, Group: rest, To: one}, scenario.Fault{Op: scenario.OpBlock, Group: one, To: rest}
	t.lasting(t.mendedAt-t.now, pick(t.random, [][]scenario.Fault{{out, in}, {out, in}, {out}, {in}})...)
}

// askOfAll has all others take turns to look a gateway up and to list it, from a time until the end.
func (p *plan) askOfAll(subject *machine, from time.Duration) {
	origins := slices.DeleteFunc(slices.Clone(p.scenario.Members(scenario.GroupAll)), func(id skipplus.ID) bool { return id == subject.id })
	a := ask{at: from, gap: 250 * time.Millisecond, period: p.scenario.Length - from, origins: origins, ids: skipplus.Only(subject.id)}
	listed := a
	listed.isRange, listed.gap = true, 3*a.gap
	p.asks = append(p.asks[:0], a, listed)
}

// planSurvivor blocks a gateway from many others, or slows it, and then stops its nearest neighbors.
func (p *plan) planSurvivor() {
	t := p.newTroublemaker()
	p.quietAt, p.scenario.Length = 8*time.Second, 8*time.Second+wallsTail
	p.mendedAt = p.scenario.Length
	subject := pick(p.random, t.machines[1:])
	if slow := p.oneIn(3); slow || p.oneIn(2) {
		p.varyLinks()
		if i := slices.IndexFunc(p.scenario.Fleet, func(g scenario.Gateway) bool { return g.Link == "link0" }); slow && i > 0 {
			subject = t.machines[i]
		}
	}
	t.wait(time.Second, 2*time.Second)
	if !p.oneIn(5) {
		t.wall(subject, true)
	}
	t.wait(0, pick(p.random, []time.Duration{2 * time.Second, 6 * time.Second}))
	t.orphan(subject, nil)
	p.askOfAll(subject, t.now)
}
