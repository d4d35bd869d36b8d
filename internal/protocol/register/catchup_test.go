package register_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAmidOlderGatewaysACopyHasCaughtUpOnlyOnceAnotherHasAnswered(t *testing.T) {
	rig := repairtest.NewRig(2, 1, 3)
	for _, n := range rig.Table.Neighbors {
		n.Revision = 0
	}
	parts := register.Parts{Self: &rig.Self, Port: &rig.Port, Pacer: &rig.Pacer, Overlay: &rig.Table}
	r := register.NewRetirements(parts, register.Table{}, register.Witnessed{}, true, func() uint64 { return register.MaxVersion })
	if r.Advance(); !r.CaughtUp() || r.Compared() {
		t.Errorf("with nobody to ask it has caught up: %t, and compared: %t", r.CaughtUp(), r.Compared())
	}
	center := repairtest.From(70)
	center.Revision = wire.Revision
	r.Heard(center)
	r.Advance()
	if asked := repairtest.Receivers(repairtest.Only[*wire.Fetch](rig.Take())); r.CaughtUp() || !slices.Equal(asked, []skipplus.ID{70}) {
		t.Errorf("it has asked %v, and caught up: %t", asked, r.CaughtUp())
	}
	r.Hear(center, &wire.Excerpt{Keys: skipplus.WholeLine})
	if r.Advance(); !r.CaughtUp() || !r.Compared() {
		t.Errorf("after the answer it has caught up: %t, and compared: %t", r.CaughtUp(), r.Compared())
	}
}
