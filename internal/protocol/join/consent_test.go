package join_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAJoinIsNotQuickOnConsentThatAVerdictMayHaveOvertaken(t *testing.T) {
	for _, mute := range []bool{false, true} {
		r := newRig(t, false, near, edge)
		r.Says[edge] = wire.Standing{Unsure: wire.SpanOf(moment)}
		r.Pass(moment)
		r.Mute = map[skipplus.ID]bool{edge: mute}
		r.Pass(safety.ConsentLasts)
		clear(r.Says)
		r.Pass(2 * moment)
		r.mustBeJoined("once views are sure", !mute)
	}
}

func TestAJoinersWaitCountsOnlyIfOneHeldItThroughout(t *testing.T) {
	r := newRig(t, false, edge)
	r.Says[edge] = wire.Standing{Unsure: wire.SpanOf(safety.Patience)}
	r.Pass(moment)
	r.Mute = map[skipplus.ID]bool{edge: true}
	r.Pass(long)
	r.mustBeJoined("while its only holder is silent", false)
	r.Meet(near)
	r.Lose(edge, overlay.Silent)
	r.Pass(moment)
	r.mustBeJoined("as another takes it", false)
	r.Pass(long)
	r.mustBeJoined("after a new wait", true)
}
