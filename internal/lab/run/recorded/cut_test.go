package recorded_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// The other searches seldom draw five steps about one gateway within one cut. This one draws nothing else.
func TestNorInOneCutWithManyBlackouts(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		p := newPlay(t, seed)
		p.playOneCut()
		p.RunFor(apart)
		p.settle()
		p.judge()
	})
}

func (p *play) playOneCut() {
	decidesAt := p.random.IntN(4)
	stepsInCut := decidesAt + 2 + p.random.IntN(3)
	center, g := p.centers[1], p.targets[0]
	moves := []func(){
		func() { p.comeOrGo(g) }, func() { p.comeOrGo(g) }, func() { p.restart(center) },
		func() { p.blackOut(center) }, func() { p.blackOut(p.centers[0]) },
	}
	if p.oneIn(2) {
		p.comeOrGo(g)
		p.RunFor(apart)
	}
	p.cutOff(pick(p, []int{1, 4, 6}))
	for step := range stepsInCut {
		p.RunFor(pick(p, []time.Duration{apart, settles}))
		p.noteDisks()
		p.start(p.centers...)
		p.start(p.witness...)
		if step == decidesAt {
			p.decide(center, g)
		} else {
			pick(p, moves)()
		}
	}
}

// No other search has a fault within two minutes of a heal.
func TestNorIfAllLosePowerSoonAfterThatCutHeals(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		p := newPlay(t, seed)
		p.playOneCut()
		p.RunFor(apart)
		p.healAndBlackOut(time.Duration(p.random.Int64N(int64(2 * apart))))
		p.settle()
		p.judge()
	})
}

// healAndBlackOut counts the cut as lasting until the blackout, since the sides need some seconds to compare their clocks.
func (p *play) healAndBlackOut(after time.Duration) {
	p.heal()
	p.heal = func() {}
	p.RunFor(after)
	p.say("all lose power %v after the heal", after)
	for _, a := range p.Agents {
		a.PowerCut()
	}
	p.RunFor(apart)
}

// In each story the gateway is dark when the center is cut off alone. It then runs beyond the cut, is retired, and runs on.
func TestACenterThatIsCutOffAloneHidesNoRun(t *testing.T) {
	t.Parallel()
	type step func(*play)
	var (
		retire step = func(p *play) {
			q := p.centers[1].Decide(recorder.Request{IDs: skipplus.Only(p.targets[0].id)})
			if !p.RunUntil(apart, func() bool { return q.Done }) || q.Count != 1 {
				p.t.Fatal("it is not retired")
			}
		}
		starts       step = func(p *play) { p.start(p.targets[0].agent) }
		dies         step = func(p *play) { p.targets[0].agent.PowerCut() }
		centerOff    step = func(p *play) { p.blackOut(p.centers[1]) }
		othersOff    step = func(p *play) { p.blackOut(p.centers[0]) }
		retireAndOff step = func(p *play) { retire(p); p.centers[1].PowerCut() }
	)
	for name, story := range map[string][]step{
		"the_others_lose_power":           {starts, retire, othersOff},
		"it_loses_power_as_it_retires":    {centerOff, starts, retireAndOff, dies},
		"the_others_lose_power_first":     {othersOff, starts, retire, dies, centerOff},
		"it_loses_power_after_the_others": {starts, retire, othersOff, centerOff},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, 0)
			dies(p)
			p.RunFor(time.Minute)
			p.cutOff(1)
			for _, step := range story {
				p.RunFor(time.Minute)
				step(p)
			}
			p.RunFor(time.Minute)
			p.settle()
			if death, dark := p.has(p.centers[1], ledger.Dark, p.targets[0].id); !dark || !death.Unordered {
				t.Errorf("it is dark: %t, for want of an order: %t", dark, death.Unordered)
			}
		})
	}
}

// The witnesses have yet to hear of the retirement, or still wait for a word about its timeline, when theirs ends too.
func TestABlackoutJustAfterAHealHidesNoRun(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 10 * time.Second, 15 * time.Second} {
		for _, diesFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(after, " later, dead before the cut: ", diesFirst), func(t *testing.T) {
				t.Parallel()
				p := newPlay(t, 0)
				center, g := p.centers[1], p.targets[0]
				if diesFirst {
					g.agent.PowerCut()
					p.RunFor(time.Minute)
				}
				blackOut := func() { p.blackOut(center) }
				retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
				for _, step := range []func(){func() { p.cutOff(4) }, blackOut, retire, g.agent.PowerCut, blackOut} {
					step()
					p.RunFor(time.Minute)
				}
				if _, retired := p.has(center, ledger.Retired, g.id); !retired {
					t.Fatal("it was never retired")
				}
				p.heal()
				p.heal = nil
				p.RunFor(after)
				blackOut()
				p.settle()
				if _, dark := p.has(center, ledger.Dark, g.id); dark == diesFirst {
					t.Errorf("it is dark: %t", dark)
				}
			})
		}
	}
}

// The gateway loses power with its site long before the cut, whose start the center's new disk lacks.
func TestARetirementStandsThoughItsGatewayLostPowerInAnEarlierCut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		far     int
		rollout bool
	}{"the_witnesses_run_on": {far: 6}, "they_restart_beyond_the_cut": {far: 2, rollout: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, 0)
			center, g := p.centers[1], p.targets[2]
			retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
			for _, step := range []func(){
				func() { p.cutOff(4) }, func() { p.blackOut(center) }, p.cutOrHeal,
				func() { p.cutOff(c.far) }, func() { p.loseDisk(center) }, retire,
			} {
				step()
				p.RunFor(settles)
			}
			if _, retired := p.has(center, ledger.Retired, g.id); !retired {
				t.Fatal("it was never retired")
			}
			for _, a := range p.witness {
				if c.rollout {
					p.restart(a)
					p.RunFor(apart)
				}
			}
			p.settle()
			if _, dark := p.has(center, ledger.Dark, g.id); dark {
				t.Error("its confirmed retirement is undone")
			}
		})
	}
}
