package recorded_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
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

// storm takes the power from a few witnesses and a target within seconds. That is retired as soon as it is listed, and as the manual promises an order.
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
	if !p.awaitDark(center, g, apart) {
		return
	}
	p.RunFor(max(g.endedAt+p.orderedFrom(center)-p.Now(), 0))
	if center.Running() {
		p.decide(center, g)
	}
}

// orderedFrom returns how long after the end of a run a center's retirement must be known as the later.
// One that has lost two fifths of the fleet cannot tell a storm from a cut, beyond which the gateway's neighbors have yet to save.
func (p *play) orderedFrom(center *recorded.Agent) time.Duration {
	const acrossCut = 6 * time.Second // The manual names 5 s, and the fleet's clock counts whole ones.
	members, reached := 0, 0
	for _, a := range p.Agents {
		if a.Node.IsLeaf() {
			continue
		}
		if members++; a.Running() && !p.apart(a, center) {
			reached++
		}
	}
	switch {
	case 5*reached <= 3*members:
		return register.SecondSaveWithin + apart
	case p.heal != nil:
		return acrossCut
	}
	return 0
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

// Its lease has stood since before the cut, so its host has no sighting of its own for it.
func TestALeafThatLosesPowerWithItsHostBeyondACutIsListed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// Each letter is a step: the leaf dies, is retired, or its side has a blackout.
		steps string
		dark  bool
	}{
		"retired while it runs": {"rb", true}, "and another blackout": {"rbb", true},
		"dead before": {"drb", false}, "retired once the host is back": {"br", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlayWith(t, 0, (*play).addLeaves)
			center := p.centers[0]
			g := p.targets[slices.IndexFunc(p.targets, func(g *target) bool { return p.staysWith[g.agent] == p.Agents[fleetSize-2] })]
			steps := map[rune]func(){
				'd': g.agent.PowerCut, 'b': func() { p.blackOut(p.centers[1]) },
				'r': func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) },
			}
			p.RunFor(sureWithin)
			p.cutOff(4)
			for _, step := range c.steps {
				p.RunFor(settles)
				steps[step]()
			}
			p.RunFor(apart)
			if _, retired := p.has(center, ledger.Retired, g.id); !retired {
				t.Fatal("it was never retired")
			}
			p.settle()
			if _, dark := p.has(center, ledger.Dark, g.id); dark != c.dark {
				t.Errorf("it is dark: %t", dark)
			}
		})
	}
}

// Its hosts take it off the list as they become sure of it, and a center's watch then asks them about it.
func TestARetiredLeafLeavesNoMarkOnceItsHostsAreSure(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		p := newPlayWith(t, seed, (*play).addLeaves)
		g := p.targets[slices.IndexFunc(p.targets, func(g *target) bool { return g.agent != nil && g.agent.Node.IsLeaf() })]
		p.blackOut(p.centers[0])
		p.RunFor(time.Minute + time.Duration(seed)*7*time.Second)
		p.centers[0].Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		p.settle()
		for _, center := range p.centers {
			if trust := center.Trust(); !trust.Complete() {
				t.Errorf("seed %d: %d has %+v", seed, center.Node.ID(), trust)
			}
		}
	}
}
