package register_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestARestoredCopyHasCaughtUpOnlyOnceANeighborHasAnswered(t *testing.T) {
	rig := repairtest.NewRig(2, 1, 3)
	backup, _ := register.Table{}.With(slices.Values([]register.Entry{{Key: firstAbsent, Version: register.Reversed(0)}}))
	parts := register.Parts{Self: &rig.Self, Port: &rig.Port, Pacer: &rig.Pacer, Overlay: &rig.Table}
	r := register.NewRetirements(parts, backup, register.Witnessed{}, true, func() uint64 { return register.MaxVersion })
	r.Advance()
	asked := repairtest.Receivers(repairtest.Only[*wire.Fetch](rig.Take()))
	if len(asked) != 1 || r.CaughtUp() || r.Compared() {
		t.Fatalf("it has asked %v, caught up: %t, compared: %t", asked, r.CaughtUp(), r.Compared())
	}
	r.Hear(repairtest.From(70), &wire.Excerpt{Keys: skipplus.WholeLine})
	r.Advance()
	if r.CaughtUp() || r.Compared() {
		t.Error("it takes a stranger's word for the answer")
	}
	r.Hear(repairtest.From(asked[0]), &wire.Excerpt{Keys: skipplus.WholeLine})
	r.Advance()
	if !r.CaughtUp() || !r.Compared() {
		t.Errorf("after the answer it has caught up: %t, and compared: %t", r.CaughtUp(), r.Compared())
	}
}
