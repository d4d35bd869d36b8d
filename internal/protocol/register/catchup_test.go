package register_test

import (
	"math/rand/v2"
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

// This is the part of the record's model that needs gateways of release 0.5.0. A restored copy hears those and others, in any order, and answers come late.
func TestARestoredCopyVouchesOnlyOnceAGatewayWithARegisterHasAnswered(t *testing.T) {
	const own, fleetSize = 2, 12
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		revisions := upgradeFew(random, fleetSize)
		rig := repairtest.NewRig(own, 1, 3)
		for _, n := range rig.Table.Neighbors {
			n.Revision = revisions[n.ID]
		}
		backup, _ := register.Table{}.With(slices.Values([]register.Entry{{Key: firstAbsent, Version: register.Reversed(0)}}))
		parts := register.Parts{Self: &rig.Self, Port: &rig.Port, Pacer: &rig.Pacer, Overlay: &rig.Table}
		r := register.NewRetirements(parts, backup, register.Witnessed{}, true, func() uint64 { return register.MaxVersion })
		var asked []skipplus.ID
		heardOne, answered := revisions[1]+revisions[3] > 0, false
		for range 40 {
			from, answers := repairtest.From(skipplus.ID(own+1+random.IntN(fleetSize-own))), len(asked) > 0 && random.IntN(4) == 0
			if answers {
				from, asked, answered = repairtest.From(asked[0]), asked[1:], true
			}
			from.Revision = revisions[from.ID]
			if r.Advance(); answers {
				r.Hear(from, &wire.Excerpt{Keys: skipplus.WholeLine})
			}
			r.Heard(from)
			r.Advance()
			asked, heardOne = append(asked, repairtest.Receivers(repairtest.Only[*wire.Fetch](rig.Take()))...), heardOne || from.Revision > 0
			if !answered && (r.Compared() || r.CaughtUp() && heardOne) {
				t.Fatalf("seed %d: it vouches for its backup", seed)
			}
			if len(asked) == 0 && (!r.CaughtUp() || r.Compared() != answered) {
				t.Fatalf("seed %d: it waits for nobody, and does not vouch", seed)
			}
		}
	}
}

// upgradeFew returns the revisions by id.
func upgradeFew(random *rand.Rand, fleetSize int) []uint8 {
	revisions := make([]uint8, 1+fleetSize)
	for range random.IntN(4) {
		revisions[1+random.IntN(fleetSize)] = wire.Revision
	}
	return revisions
}
