package register_test

import (
	"math"
	"slices"
	"testing"
	"time"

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

// decide retires a gateway or undoes that, as an operator does, so many times.
func (f fleet) decide(at *sim.Node, times int, clock func() int64) {
	for range times {
		f.RunFor(time.Second)
		held := at.Retirements().Get(firstAbsent).Version
		version := register.Reversed(held)
		if register.IsRetired(held) {
			version = register.Undone(held, clock())
		}
		at.WriteRetirements(register.Retirement(firstAbsent, version, clock()))
	}
}

// Each side of a cut loses power, the first before it decides and the other afterwards. Nothing but their dates then orders their decisions.
func TestOfDecisionsThatNoClockOrdersTheUndoingStandsAndSaysWhy(t *testing.T) {
	t.Parallel()
	const day = 24 * 3600 * 1000
	for name, c := range map[string]struct {
		// shared are made before the cut.
		shared, first, last int
		// skew is that of the last side's clock.
		skew      int64
		unordered bool
	}{
		"a_later_retirement":                  {first: 2, last: 1, unordered: true},
		"a_later_undoing":                     {first: 3, last: 2, unordered: true},
		"a_later_undoing_with_an_early_date":  {first: 3, last: 2, skew: -day, unordered: true},
		"the_same_after_many_decisions":       {first: 5, last: 2, skew: -day, unordered: true},
		"the_same_against_a_lower_retirement": {first: 1, last: 2, skew: -day, unordered: true},
		"the_same_with_all_marks_used_up":     {shared: 10, first: 3, last: 2, skew: -day, unordered: true},
		"the_same_after_many_more":            {shared: 10, first: 9, last: 2, skew: -day, unordered: true},
		"a_later_undoing_with_a_later_date":   {first: 1, last: 2, unordered: true},
		"an_undoing_that_nothing_has_crossed": {shared: 1, last: 1},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(f fleet) {
				f.addCenter()
				if c.shared > 0 {
					f.decide(f.Nodes()[0], c.shared, func() int64 { return date + f.Now().Milliseconds() - 2*day })
					f.RunFor(healsWithin)
				}
				parts := f.cutOff(*gateways / 2)
				f.blackOut(parts.near)
				f.RunFor(healsWithin)
				f.decide(parts.near[0], c.first, func() int64 { return date + f.Now().Milliseconds() })
				f.RunFor(healsWithin)
				f.decide(parts.far[0], c.last, func() int64 { return date + f.Now().Milliseconds() + c.skew })
				f.blackOut(parts.far)
				parts.mustEndRetired(firstAbsent, false)
				if e := parts.near[0].Retirements().Get(firstAbsent); register.Read(e).Unordered != c.unordered {
					t.Errorf("it ends as %x, with the note %x", e.Version, e.Note)
				}
			})
		})
	}
}

// A spare's disk has each state in turn, and every decision is on a timeline of its own.
func TestNoOldDiskUndoesARetirementThatCameOfItsUndoing(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.addCenter()
		var disks []register.Table
		for i := range int64(9) {
			f.decide(f.Nodes()[0], 1, func() int64 { return date - i }) // The clock runs backwards.
			if held := f.Nodes()[0].Retirements(); len(disks) > 0 {
				f.Nodes()[0].WriteRetirements(register.Following(disks[i-1].Get(firstAbsent), held.Get(firstAbsent)))
			}
			disks = append(disks, f.Nodes()[0].Retirements())
			f.RunFor(spreadsWithin)
			f.blackOut(f.Nodes())
			f.RunFor(healsWithin)
		}
		for i, disk := range disks {
			spare := f.Nodes()[1+i]
			spare.PowerCut()
			spare.SetRetirements(disk)
			spare.Start()
		}
		f.RunFor(healsWithin)
		f.mustAgree("in the end", 0, disks[len(disks)-1].Get(firstAbsent))
	})
}

// The retirement is the later, and lacks the marks of the undoing. Those who could tell the order have all lost power by the time that an old disk comes.
func TestAnOrderThatWasKnownOutlastsABlackout(t *testing.T) {
	eachFleet(t, func(f fleet) {
		clock := func() int64 { return date + f.Now().Milliseconds() }
		f.addCenter()
		parts := f.cutOff(*gateways / 2)
		f.decide(parts.far[0], 2, clock)
		old := parts.far[0].Retirements()
		f.blackOut(parts.near)
		f.RunFor(healsWithin)
		f.decide(parts.near[0], 3, clock)
		parts.mustEndRetired(firstAbsent, true)
		f.blackOut(f.Nodes())
		parts.far[1].SetRetirements(old)
		parts.far[1].Start()
		parts.mustEndRetired(firstAbsent, true)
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
