package recorded_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// The other searches seldom draw five steps about one gateway within one cut. This one draws nothing else.
func TestNorInOneCutWithManyBlackouts(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		p := newPlay(t, seed)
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
		p.RunFor(apart)
		p.settle()
		p.judge()
	})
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

// The witnesses still wait for a word about the retirement's timeline when theirs ends too.
func TestABlackoutJustAfterAHealHidesNoRun(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[1], p.targets[0]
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
	p.RunFor(10 * time.Second)
	blackOut()
	p.settle()
	var shown error
	if _, dark := p.has(center, ledger.Dark, g.id); !dark {
		shown = errors.New("it has run after its retirement, and stays retired")
	}
	knownbug.Always(t, "n-blackout-just-after-a-heal", shown)
}

// The gateway loses power with its site long before the cut, whose start the center's new disk lacks.
func TestARetirementStandsThoughItsGatewayLostPowerInAnEarlierCut(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[1], p.targets[2]
	retire := func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	for _, step := range []func(){
		func() { p.cutOff(4) }, func() { p.blackOut(center) }, p.cutOrHeal,
		func() { p.cutOff(6) }, func() { p.loseDisk(center) }, retire,
	} {
		step()
		p.RunFor(settles)
	}
	if _, retired := p.has(center, ledger.Retired, g.id); !retired {
		t.Fatal("it was never retired")
	}
	p.settle()
	var shown error
	if _, dark := p.has(center, ledger.Dark, g.id); dark {
		shown = errors.New("its confirmed retirement is undone")
	}
	knownbug.Always(t, "n-old-power-cut-doubts-a-retirement", shown)
}
