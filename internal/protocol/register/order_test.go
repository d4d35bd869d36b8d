package register_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// mustEndRetired is mustEndWith for whatever version that takes.
func (c cut) mustEndRetired(id skipplus.ID, want bool) {
	c.t.Helper()
	c.RunFor(healsWithin)
	c.heal()
	c.RunFor(2 * healsWithin)
	if c.mustAgree("after the heal", 0); register.IsRetired(c.near[0].Retirements().Get(id).Version) != want {
		c.t.Errorf("after the heal it is retired: %t", !want)
	}
}

func TestAGatewayThatIsRetiredOnBothSidesOfACutStaysRetired(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		parts := f.cutOff(*gateways / 2)
		gone := parts.far[2]
		reverse(parts.near[0], gone.ID())
		f.RunFor(healsWithin)
		gone.PowerCut()
		f.RunFor(15 * time.Second)
		reverse(parts.far[0], gone.ID())
		parts.mustEndRetired(gone.ID(), true)
	})
}

// The side that decides last has made the fewer decisions.
func TestOfDecisionsThatCrossTheLaterStands(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, last int
		powerCut    bool
	}{
		"a_retirement":                   {first: 2, last: 1},
		"an_undoing":                     {first: 3, last: 2},
		"a_retirement_on_a_new_timeline": {first: 2, last: 1, powerCut: true},
		"an_undoing_on_a_new_timeline":   {first: 3, last: 2, powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.addCenter()
				parts := f.cutOff(*gateways - 3)
				for range c.first {
					reverse(parts.far[0], firstAbsent)
				}
				if f.RunFor(15 * time.Second); c.powerCut {
					f.blackOut(parts.near)
					f.RunFor(healsWithin)
				}
				for range c.last {
					reverse(parts.near[0], firstAbsent)
				}
				parts.mustEndRetired(firstAbsent, c.last == 1)
			})
		})
	}
}

func TestWithAFleetKeyNoVersionRetiresARunningGatewayForGood(t *testing.T) {
	eachFleet(t, func(f fleet) {
		for i, version := range []uint64{math.MaxUint64, 1<<53 + 1<<36 - 1} {
			victim := f.Nodes()[i].ID()
			f.Nodes()[50].WriteRetirements(register.Entry{Key: victim, Version: version})
			f.RunFor(2 * spreadsWithin)
			if slices.ContainsFunc(f.Up(), func(n *sim.Node) bool { return register.IsRetired(n.Retirements().Get(victim).Version) }) {
				t.Errorf("version %d keeps a running gateway retired", version)
			}
		}
	})
}

func TestAnUndoingWithNoDateOverrulesOnlyARetirementThatIsNewToTheFleet(t *testing.T) {
	eachFleet(t, func(f fleet) {
		const rank = date / 2000 * 2
		undoing := func(id skipplus.ID) register.Entry { return register.Entry{Key: id, Version: rank} }
		retirement := func(id skipplus.ID) register.Entry { return register.Inherited(id, rank+21, date, 1) }
		off := f.Nodes()[0]
		off.PowerCut()
		old, _ := register.Table{}.With(slices.Values([]register.Entry{undoing(firstAbsent)}))
		off.SetRetirements(old)
		f.any().WriteRetirements(retirement(firstAbsent), undoing(firstAbsent+1))
		f.RunFor(healsWithin)
		off.Start(f.any().Address())
		f.any().WriteRetirements(retirement(firstAbsent + 1))
		f.RunFor(healsWithin)
		f.mustAgree("in the end", 0, retirement(firstAbsent), register.Entry{Key: firstAbsent + 1, Version: rank + 22})
	})
}

func TestTheLaterDecisionStandsIfEachSideOfACutLosesPower(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		parts := f.cutOff(*gateways / 2)
		f.blackOut(parts.near)
		f.RunFor(healsWithin)
		for range 3 {
			reverse(parts.near[0], firstAbsent)
		}
		f.RunFor(healsWithin)
		for range 2 {
			reverse(parts.far[0], firstAbsent)
		}
		f.blackOut(parts.far)
		parts.heal()
		f.RunFor(4 * healsWithin)
		var shown error
		if f.mustAgree("after the heal", 0); register.IsRetired(parts.near[0].Retirements().Get(firstAbsent).Version) {
			shown = errors.New("the earlier retirement stands")
		}
		knownbug.Sometimes(t, "n-crossing-after-two-power-cuts", shown)
	})
}
