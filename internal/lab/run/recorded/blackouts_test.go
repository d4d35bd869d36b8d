package recorded_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// The retirement's clock begins and ends within the cut, so the witnesses cannot date it, though they never lose power.
func TestARunBehindACutIsListedThoughTheCentersSideLosesPowerTwice(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		far, center, target  int
		diesEarlier, returns bool
	}{
		"half": {far: 6, target: 1}, "the other half": {far: 6, center: 1}, "alone": {far: 1, center: 1, diesEarlier: true, returns: true},
		"dead before the cut": {far: 6, target: 1, diesEarlier: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, 0)
			center, g := p.centers[c.center], p.targets[c.target]
			if c.diesEarlier {
				g.agent.PowerCut()
				p.RunFor(time.Minute)
			}
			p.cutOff(c.far)
			if c.returns {
				p.start(g.agent)
			}
			retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
			blackOut := func() { p.blackOut(center) }
			for _, step := range []func(){blackOut, retire, g.agent.PowerCut, blackOut} {
				p.RunFor(time.Minute)
				step()
			}
			p.RunFor(time.Minute)
			if _, retired := p.has(center, ledger.Retired, g.id); !retired {
				t.Fatal("it was never retired")
			}
			p.settle()
			if _, dark := p.has(center, ledger.Dark, g.id); dark != (c.returns || !c.diesEarlier) {
				t.Errorf("it is dark: %t", dark)
			}
		})
	}
}

// The retirement's timeline began after a known moment of the undoing's. So its own reading shows the order, though the other side has lost its ages.
func TestARetirementLongAfterAnUndoingStandsThoughEachSideLosesPower(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	near, far, g := p.centers[0], p.centers[1], p.targets[0]
	decide := func(center *recorded.Agent, undo bool) func() {
		return func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: undo}) }
	}
	wait := func() { p.RunFor(3 * time.Minute) }
	for _, step := range []func(){
		g.agent.PowerCut, func() { p.cutOff(4) }, decide(near, false), func() { p.blackOut(far) },
		decide(near, true), wait, decide(far, false), func() { p.blackOut(near) },
	} {
		step()
		p.RunFor(apart)
	}
	p.settle()
	if _, retired := p.has(near, ledger.Retired, g.id); !retired {
		t.Error("it is listed again")
	}
}

// The retirement and the run are on two timelines, and the witnesses lose theirs before they hear of the retirement.
func TestARunBehindACutIsListedThoughItsWitnessesLosePower(t *testing.T) {
	t.Parallel()
	for _, far := range []int{2, 6, 8} {
		for name, c := range map[string]struct{ centerFirst, diesEarlier bool }{
			"the center's side first": {centerFirst: true}, "their own side first": {}, "dead before the cut": {centerFirst: true, diesEarlier: true},
		} {
			t.Run(fmt.Sprint(far, " cut off, ", name), func(t *testing.T) {
				t.Parallel()
				p := newPlay(t, 0)
				center, g := p.centers[1], p.targets[0]
				first, runs := p.centers[0], func() { p.start(g.agent) }
				if c.centerFirst {
					first = center
				}
				if c.diesEarlier {
					g.agent.PowerCut()
					p.RunFor(time.Minute)
					runs = func() {}
				}
				retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
				for _, step := range []func(){
					func() { p.cutOff(far) }, func() { p.blackOut(first) }, runs, retire, g.agent.PowerCut, func() { p.blackOut(p.centers[0]) },
				} {
					step()
					p.RunFor(time.Minute)
				}
				if _, retired := p.has(center, ledger.Retired, g.id); !retired {
					t.Fatal("it was never retired")
				}
				p.settle()
				if _, dark := p.has(center, ledger.Dark, g.id); dark == c.diesEarlier {
					t.Errorf("it is dark: %t", dark)
				}
			})
		}
	}
}

// There is no cut. The witness has the latest sighting of all, on a timeline that has ended.
func TestARetirementAfterABlackoutOutlastsALateWitness(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g, witness := p.centers[0], p.targets[0], p.witness[1]
	p.RunFor(30 * time.Minute)
	witness.Stop()
	for _, a := range p.Agents {
		a.PowerCut()
	}
	p.RunFor(time.Minute)
	p.start(slices.DeleteFunc(slices.Clone(p.Agents), func(a *recorded.Agent) bool { return a == g.agent || a == witness })...)
	p.RunFor(settles)
	center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
	p.RunFor(time.Minute)
	p.settle()
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Error("it is not retired")
	}
}

// The others lost power with the gateway, and were back before its retirement. So they know better than one that was off all along.
func TestAWitnessThatWasOffAllAlongCastsNoDoubt(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g, late := p.centers[1], p.targets[1], p.targets[0].agent
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){
		late.PowerCut, func() { p.cutOff(2) }, func() { p.loseDisk(center) }, func() { p.blackOut(p.centers[0]) }, retire,
		p.cutOrHeal, func() { p.start(late) },
	} {
		step()
		p.RunFor(settles)
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Error("it is not retired")
	}
}

// The witnesses' last save is far earlier than the retirement, but says that the gateway still ran.
func TestARunThatEndsWithItsWitnessesIsListedLongAfterTheirLastSave(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[1], p.targets[0]
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){func() { p.cutOff(2) }, func() { p.blackOut(center) }, retire, func() { p.blackOut(p.centers[0]) }} {
		step()
		p.RunFor(5 * time.Minute)
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Fatal("it was never retired")
	}
	p.settle()
	if _, dark := p.has(center, ledger.Dark, g.id); !dark {
		t.Error("it has run after its retirement, and stays retired")
	}
}

// The word that showed the order was lost in a blackout. The witnesses that heard it tell one that was off.
func TestARetirementBeyondACutOutlastsAWitnessThatReturnsAfterABlackout(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g, late := p.centers[1], p.targets[0], p.targets[1].agent
	blackOut := func() { p.blackOut(center) }
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){
		g.agent.PowerCut, late.PowerCut, func() { p.cutOff(1) }, blackOut, retire, p.cutOrHeal, blackOut, func() { p.start(late) },
	} {
		step()
		p.RunFor(settles)
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Error("it is not retired")
	}
}

// The gateway died in a blackout of all. Its witnesses were back on the retirement's timeline, and restart before it reaches them.
func TestARetirementBeyondACutStandsLongAfterABlackout(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[1], p.targets[0]
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){func() { p.blackOut(center) }, func() { p.cutOff(1) }, retire, func() { p.blackOut(p.centers[0]) }} {
		step()
		p.RunFor(settles)
	}
	p.settle()
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Error("it is not retired")
	}
}

// The witnesses have all just restarted, so each has had many changes, and rests its flash.
func TestAShortRunBehindACutIsListedThoughItsWitnessesHaveJustSaved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		p := newPlay(t, seed)
		center, g := p.centers[1], p.targets[0]
		g.agent.PowerCut()
		p.RunFor(apart)
		p.cutOff(4)
		p.RunFor(settles)
		p.blackOut(p.centers[0])
		p.RunFor(apart)
		center.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		p.RunFor(settles)
		p.start(g.agent)
		p.RunFor(apart / 2)
		p.blackOut(p.centers[0])
		p.settle()
		if _, dark := p.has(center, ledger.Dark, g.id); !dark {
			t.Errorf("seed %d: it has run after its retirement, and stays retired", seed)
		}
	}
}

// The late witness lost power with all. The others have since seen the gateway run again, on another timeline.
func TestAWitnessFromBeforeTwoBlackoutsCastsNoDoubt(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g, late := p.centers[1], p.targets[2], p.targets[1].agent
	blackOut := func() { p.blackOut(center) }
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){
		blackOut, func() { p.start(g.agent, late) }, blackOut, func() { p.start(g.agent) }, blackOut,
		func() { p.cutOff(4) }, retire, p.cutOrHeal, func() { p.start(late) },
	} {
		step()
		p.RunFor(settles)
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Error("it is not retired")
	}
}

// A center with an old backup, or a witness that was long off, runs in a cut. Those who could tell it the order are on the other side.
func TestAnOldSightingWaitsForTheHeal(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7300602, 7400095, 9100060} {
		newPlay(t, seed).run()
	}
}

// The witness last saw the gateway on a timeline that a heal has since replaced, and was off from before that heal until after the retirement.
func TestAWitnessFromAForgottenTimelineCastsNoDoubt(t *testing.T) {
	t.Parallel()
	if !outlastsWitnessFromForgottenTimeline(t, func(*play) {}) {
		t.Error("its confirmed retirement is undone")
	}
}

// Those who knew both timelines have restarted since.
func TestNorDoesOneThatReturnsAfterARollout(t *testing.T) {
	t.Parallel()
	rollOut := func(p *play) {
		for _, a := range slices.Concat(p.centers, p.witness) {
			p.restart(a)
			p.RunFor(apart)
		}
	}
	if !outlastsWitnessFromForgottenTimeline(t, rollOut) {
		t.Error("its confirmed retirement is undone")
	}
}

func outlastsWitnessFromForgottenTimeline(t *testing.T, beforeItsReturn func(*play)) bool {
	p := newPlay(t, 0)
	center, g, late := p.centers[1], p.targets[1], p.targets[0].agent
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){
		func() { p.cutOff(1) }, func() { p.blackOut(p.centers[0]) }, func() { p.start(g.agent, late) }, late.PowerCut, p.cutOrHeal,
		g.agent.PowerCut, func() { p.cutOff(4) }, retire, p.cutOrHeal, func() { beforeItsReturn(p) }, func() { p.start(late) },
	} {
		step()
		p.RunFor(settles)
	}
	_, retired := p.has(center, ledger.Retired, g.id)
	return retired
}

// Two gateways were neighbors only on an island with a timeline of its own. Long after the heal one is retired, while the other restarts.
func TestASightingFromAnOldIslandCastsNoDoubt(t *testing.T) {
	t.Parallel()
	const size = 32
	p := &play{Fleet: recorded.NewFleet(0), t: t, truth: newTruth()}
	for i := range skipplus.ID(size) {
		p.Add(1+i, sim.FieldLink, i == 0)
	}
	center, witness := p.Agents[0], p.Agents[1]
	p.Seeds = append(p.Seeds, center.Node.Address(), witness.Node.Address())
	p.start(p.Agents...)
	p.RunFor(settles)
	hasMet := func(a *recorded.Agent) bool {
		seen := witness.SyncedFolder().LoadSightings(store.MachineClock{}).Sightings
		return a == witness || slices.ContainsFunc(seen, func(s register.Sighting) bool { return s.ID == a.Node.ID() })
	}
	g := p.Agents[slices.IndexFunc(p.Agents, func(a *recorded.Agent) bool { return !hasMet(a) })]
	var heal func()
	third := p.Agents[2]
	powerCut := func() { witness.PowerCut(); g.PowerCut(); third.PowerCut() }
	start := func() { p.start(witness, g, third) }
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.Node.ID())}) }
	for _, step := range []func(){
		func() { heal = p.Partition([]*sim.Node{witness.Node, g.Node, third.Node}) }, powerCut, start, g.PowerCut, powerCut,
		func() { heal() }, third.Start, witness.Start, g.Start, witness.Stop, g.PowerCut, retire, witness.Start,
	} {
		step()
		p.RunFor(settles)
	}
	if _, retired := p.has(center, ledger.Retired, g.Node.ID()); !retired {
		t.Error("its confirmed retirement is undone")
	}
}
