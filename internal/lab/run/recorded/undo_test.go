package recorded_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// A retirement is confirmed once one other disk has it, which is before it has reached the far center.
func TestAnUndoingRightAfterAConfirmedRetirementIsNotLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		p := newPlay(t, seed)
		near, far, g := p.centers[0], p.centers[1], p.targets[0]
		p.Degrade(p.Nodes()[fleetSize-1:], link.Profile{DelayMs: 400})
		g.agent.Stop()
		p.RunFor(time.Minute)
		ids := skipplus.Only(g.id)
		if seed%2 == 1 {
			ids = skipplus.WholeLine
		}
		retirement := near.Decide(recorder.Request{IDs: skipplus.Only(g.id)})
		p.RunUntil(time.Minute, func() bool { return retirement.Done })
		undoing := far.Decide(recorder.Request{IDs: ids, Undo: true})
		p.RunFor(time.Minute)
		_, dark := p.has(near, ledger.Dark, g.id)
		if retirement.Err != nil || undoing.Err != nil || undoing.Count != 1 || !dark {
			t.Errorf("seed %d: it undoes %d with %v, after %v. Dark: %t", seed, undoing.Count, undoing.Err, retirement.Err, dark)
		}
	}
}
