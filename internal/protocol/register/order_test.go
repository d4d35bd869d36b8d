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

// crossPowerCuts has the side that decides last make one decision fewer. It reports whether the last one stands.
func (f fleet) crossPowerCuts(first int, clock func() int64) bool {
	decide := func(at *sim.Node, times int) {
		for range times {
			at.WriteRetirements(register.Retirement(firstAbsent, register.Reversed(at.Retirements().Get(firstAbsent).Version), clock()))
		}
	}
	f.addCenter()
	parts := f.cutOff(*gateways / 2)
	f.blackOut(parts.near)
	f.RunFor(healsWithin)
	decide(parts.near[0], first)
	f.RunFor(healsWithin)
	decide(parts.far[0], first-1)
	last := parts.far[0].Retirements().Get(firstAbsent)
	f.blackOut(parts.far)
	parts.heal()
	f.RunFor(4 * healsWithin)
	f.mustAgree("after the heal", 0)
	return parts.near[0].Retirements().Get(firstAbsent).Note == last.Note
}

func TestTheLaterDecisionStandsIfEachSideOfACutLosesPower(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"a_retirement": 2, "an_undoing": 3} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				if !f.crossPowerCuts(first, func() int64 { return date + f.Now().Milliseconds() }) {
					t.Error("the earlier stands")
				}
			})
		})
	}
}

func TestTheLaterDecisionStandsIfEachSideLosesPowerAndTheClocksAreWrongToo(t *testing.T) {
	eachFleet(t, func(f fleet) {
		var shown error
		if !f.crossPowerCuts(3, func() int64 { return date }) {
			shown = errors.New("the earlier retirement stands")
		}
		knownbug.Sometimes(t, "n-crossing-after-two-power-cuts", shown)
	})
}

// The first side's clock is a day ahead. The other, which has lost power only before it decided, can tell.
func TestNoDateOverrulesAnOrderThatIsKnown(t *testing.T) {
	t.Parallel()
	for name, versions := range map[string][2]uint64{"the_higher": {2, 3}, "the_lower": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.addCenter()
				parts, none := f.cutOff(*gateways/2), register.Reversed(0)-1
				parts.far[0].WriteRetirements(register.Retirement(firstAbsent, none+versions[0], date+24*time.Hour.Milliseconds()))
				f.blackOut(parts.near)
				f.RunFor(healsWithin)
				parts.near[0].WriteRetirements(register.Retirement(firstAbsent, none+versions[1], date))
				parts.mustEndRetired(firstAbsent, register.IsRetired(versions[1]))
			})
		})
	}
}

func TestARunThatComesToLightLateIsNotDatedAfterTheNextRetirement(t *testing.T) {
	eachFleet(t, func(f fleet) {
		decide := func(at *sim.Node, id skipplus.ID) {
			at.WriteRetirements(register.Retirement(id, register.Reversed(at.Retirements().Get(id).Version), date+f.Now().Milliseconds()))
		}
		f.addCenter()
		gone, parts := f.Nodes()[0], f.cutOff(5)
		decide(parts.near[0], gone.ID())
		old := parts.near[0].Retirements()
		f.RunFor(healsWithin)
		gone.PowerCut()
		f.blackOut(f.Up())
		f.RunFor(healsWithin)
		decide(parts.near[0], gone.ID())
		decide(parts.near[0], gone.ID())
		f.RunFor(healsWithin)
		for _, n := range f.Up() {
			n.SetDate(date + f.Now().Milliseconds())
		}
		parts.far[1].WriteRetirements(old.Get(gone.ID())) // as from a spare's disk
		parts.mustEndRetired(gone.ID(), true)
	})
}
