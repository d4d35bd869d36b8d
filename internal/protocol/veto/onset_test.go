package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTheOnsetOfLagPassesForABlockOnlyIfFewWereHeardBefore(t *testing.T) {
	for quiet, mayday := range map[base.Time]bool{step: false, base.AdjacentEvery + 2*safety.LongestFade: true} {
		r := newRig()
		r.Self.Now += quiet
		r.Self.NoteLag(base.LongPause)
		r.HeardFrom(repairtest.From(all[0]))
		r.LaggingMayday()
		if sent := repairtest.Only[*wire.Veto](r.Take()); len(sent) > 0 != mayday {
			t.Errorf("%v after all had spoken, it sent %d maydays", quiet, len(sent))
		}
	}
}
