package recorded_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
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
