package recorded_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// This file adds to the search what comes within seconds of something else: storms, steps just after a heal,
// undoings of what has yet to arrive, and clients that hang up. Its fleet has leaves.

func TestNorWithLeavesStormsAndHastyClients(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		p := newPlayWith(t, seed, (*play).addLeaves)
		p.faults = append(p.faults, p.storm, p.storm, p.stepAsCutHeals, p.stepAsCutHeals, p.undoUnheard, p.hangUpOnLookups)
		p.run()
	})
}

const (
	firstLeaf skipplus.ID = 50
	keepalive             = 10 * time.Second
	// sureWithin of their start, hosts know that they hear their leaves. No list is complete before that.
	sureWithin = 5 * time.Minute
	// lapsesWithin of its death, a leaf is dark.
	lapsesWithin = keepalive + 2*apart
)

// addLeaves adds a host and some leaves beside the first witness, and beside the last. One leaf of each is a target.
func (p *play) addLeaves() {
	const leavesEach = 4
	for site, witness := range []*recorded.Agent{p.witness[0], p.witness[len(p.witness)-1]} {
		host := p.Add(hostid.Reserved.From+skipplus.ID(site), sim.FieldLink, false)
		host.Node.MakeHost()
		p.staysWith[host] = witness
		p.Hosts, p.witness = append(p.Hosts, host.Node.Address()), append(p.witness, host)
		for i := range leavesEach {
			leaf := p.AddLeaf(firstLeaf+skipplus.ID(len(p.staysWith)), sim.FieldLink, sim.LeafSettings{Keepalive: keepalive})
			if p.staysWith[leaf] = witness; i == 0 {
				p.targets = append(p.targets, &target{id: leaf.Node.ID(), agent: leaf, mayBeDark: true})
			} else {
				p.steadyLeaves = append(p.steadyLeaves, leaf)
			}
		}
	}
}

func (p *play) runningMembers() (running []*target) {
	for _, g := range p.targets {
		if g.agent != nil && g.agent.Running() && !g.agent.Node.IsLeaf() {
			running = append(running, g)
		}
	}
	return running
}

func (p *play) awaitDark(center *recorded.Agent, g *target, limit time.Duration) bool {
	return p.RunUntil(limit, func() bool {
		if !center.Running() {
			return false
		}
		_, dark := p.has(center, ledger.Dark, g.id)
		return dark
	})
}

// storm takes the power from a few witnesses and a target within seconds. That is retired as soon as it is listed.
func (p *play) storm(center *recorded.Agent) {
	const mostWitnesses, within = 3, 4 * time.Second
	running := p.runningMembers()
	if len(running) == 0 {
		return
	}
	g := pick(p, running)
	blows := []func(){func() { p.kill(g) }}
	for range 1 + p.random.IntN(mostWitnesses) {
		victim := pick(p, p.witness)
		blows = append(blows, func() {
			p.say("a storm takes %d", victim.Node.ID())
			victim.PowerCut()
		})
	}
	p.random.Shuffle(len(blows), func(i, j int) { blows[i], blows[j] = blows[j], blows[i] })
	for _, blow := range blows {
		p.RunFor(time.Duration(p.random.Int64N(int64(within))))
		blow()
	}
	if p.awaitDark(center, g, apart) {
		p.decide(center, g)
	}
}

func (p *play) kill(g *target) {
	p.say("%d loses power", g.id)
	g.agent.PowerCut()
	p.noteRun(g)
}

// stepAsCutHeals counts the cut as lasting through that step, since the sides need some seconds to compare what they have.
func (p *play) stepAsCutHeals(center *recorded.Agent) {
	if p.heal == nil {
		p.cutOrHeal()
		return
	}
	p.heal()
	p.heal = func() {}
	after, g := time.Duration(p.random.Int64N(int64(apart/2))), pick(p, p.targets)
	p.say("the cut heals, %v before the next step", after)
	p.RunFor(after)
	switch kind := p.random.IntN(3); {
	case !center.Running():
	case kind == 0 && g.agent != nil:
		p.comeOrGo(g)
	case kind == 1:
		p.restart(center)
	default:
		p.decide(center, g)
	}
	p.cutOrHeal()
}

// undoUnheard undoes a retirement that the center does not have.
func (p *play) undoUnheard(center *recorded.Agent) {
	g := pick(p, p.targets)
	if _, dark := p.has(center, ledger.Dark, g.id); dark && g.agent != nil {
		p.decideTo(center, g, true)
	}
}

// hangUpOnLookups has a client do so again and again while a gateway dies. The center's own watch must not suffer.
func (p *play) hangUpOnLookups(center *recorded.Agent) {
	const times, after = 60, 100 * time.Millisecond
	running := p.runningMembers()
	_, complete := center.List(ledger.Dark)
	if len(running) == 0 || !complete || p.heal != nil {
		return
	}
	g := pick(p, running)
	p.kill(g)
	p.say("a client of %d hangs up again and again", center.Node.ID())
	for range times {
		call := sim.LookupCall(pick(p, p.targets).id)
		center.Node.Ask(0, call)
		p.RunFor(after)
		center.Node.HangUp(call)
	}
	allRun := !slices.ContainsFunc(slices.Concat(p.centers, p.witness), func(a *recorded.Agent) bool { return !a.Running() })
	if !p.awaitDark(center, g, ledger.NoticeWithin) && allRun && center.Running() {
		p.fail("%d does not list %d", center.Node.ID(), g.id)
	}
}
