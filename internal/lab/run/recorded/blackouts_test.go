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

// The retirement's clock begins and ends within the cut, so the witnesses cannot date it, though they never lose power.
func TestARunBehindACutIsListedThoughTheCentersSideLosesPowerTwice(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	center, g := p.centers[0], p.targets[1]
	p.cutOff(6)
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
	var shown error
	if _, dark := p.has(center, ledger.Dark, g.id); !dark {
		shown = errors.New("it has run after its retirement, and stays retired")
	}
	knownbug.Always(t, "n-retired-between-two-blackouts", shown)
}
