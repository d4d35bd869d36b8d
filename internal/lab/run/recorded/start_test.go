package recorded_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A verdict comes seconds after the death. An outage that is counted from it passes for shorter than it was.
func TestASilentDownSaysFromWhenItsOutageMayHaveLasted(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const usualMargin = 4 * time.Second
		p := newPlay(t, seed)
		center, near := p.centers[0], 0
		for _, g := range p.targets[:3] {
			p.RunFor(time.Duration(p.random.Int64N(int64(apart))))
			diedAt := center.TimeOfDay()
			g.agent.PowerCut()
			p.RunFor(time.Minute)
			events := p.history(center)
			down := events[slices.IndexFunc(events, func(e store.Event) bool { return e.Kind == ledger.KindDown && e.IDs.From == g.id })]
			if !down.Witnessed || down.After.IsZero() || down.After.After(diedAt) || down.Time.Before(diedAt) {
				t.Errorf("%d died at %v, and is dated %+v", g.id, diedAt, down.Date)
			}
			if diedAt.Sub(down.After) < usualMargin {
				near++
			}
		}
		if near < 3 {
			t.Errorf("only %d of 3 are dated within %v", near, usualMargin)
		}
	})
}
