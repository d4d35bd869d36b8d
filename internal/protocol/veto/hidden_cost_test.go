package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestWordOfAHiddenGatewayTakesNoCountOfAFleetThatIsClearlyWhole(t *testing.T) {
	for _, whole := range []bool{false, true} {
		r, counted := newRig(), false
		r.Clear = func() bool { return whole }
		r.CutOff = func() bool {
			counted = true
			return false
		}
		r.OnHidden(repairtest.From(left[0]), &wire.Hidden{Lasts: wire.SpanOf(safety.VetoLasts), Subject: r.Neighbor(right[0]).Pointer})
		if counted == whole {
			t.Errorf("clearly whole: %v; counted: %v", whole, counted)
		}
	}
}
