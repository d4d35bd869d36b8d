package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func lookingUp(t *testing.T, id skipplus.ID) *asker {
	return newAsker(t, func(f *fleet) { f.gateways[askerID].searches.Lookup(search.LookupRequest{ID: id, Timeout: timeout}) })
}

// stranger returns a member of the fleet that is not the asker's neighbor.
func stranger() skipplus.ID {
	r := routetest.InFleet(askerID, ids)
	for id := skipplus.ID(300); ; id += 10 {
		if r.Neighbor(id) == nil {
			return id
		}
	}
}

func TestTheDenialOfAGatewayThatIsCutOffWaitsForAnotherAndIsThenMarked(t *testing.T) {
	denial := wire.Report{Finding: wire.Result, Range: skipplus.Only(stranger()), CutOff: true}
	for own, waits := range map[routetest.Mark]bool{{}: true, {IsNearly: true}: false, {IsCutOff: true}: false} {
		a := lookingUp(t, denial.Range.From)
		a.Mark = own
		a.hear(600, denial)
		if a.f.run(safety.SecondOpinion - hop); (len(a.answers) == 0) != waits {
			t.Fatalf("with %+v, the first denial gave %+v", own, a.answers)
		}
		if a.f.run(time.Second); len(a.answers) != 1 || a.answers[0].Outcome != search.NotFound || !a.Mark.WasTold {
			t.Errorf("with %+v: got %+v", a.Mark, a.answers)
		}
	}
}

func TestABridgeTakesNoDenialOfAGatewayThatItsRosterExpects(t *testing.T) {
	for id, taken := range map[skipplus.ID]bool{stranger(): false, stranger() + 1: true} {
		a := lookingUp(t, id)
		// Others are blocked from three of its neighbors, which it hears.
		for i, n := range a.Table.Neighbors[:3] {
			a.Tenure.Vetoes.OnPlea(repairtest.From(skipplus.ID(1<<20+i)), &wire.Plea{Proved: true, Missed: []skipplus.ID{n.ID}})
		}
		a.Tenure.Vetoes.Review(pacer.ReservedRepair)
		a.hearDenied(id)
		if a.f.run(time.Second); (len(a.answers) > 0) != taken {
			t.Errorf("the denial of %d gave %+v", id, a.answers)
		}
	}
}

func TestADenialSaysThatItsSenderIsCutOff(t *testing.T) {
	for mark, cutOff := range map[routetest.Mark]bool{{}: false, {IsCutOff: true}: true} {
		f, dead := newFleet(t), stranger()
		f.crash(dead)
		f.bury()
		for id, g := range f.gateways {
			if id != askerID {
				g.Mark = mark
			}
		}
		origin := f.gateways[askerID]
		origin.searches.Lookup(search.LookupRequest{ID: dead, Timeout: timeout})
		if f.run(timeout); len(origin.answers) != 1 || origin.answers[0].Outcome != search.NotFound || origin.Mark.WasTold != cutOff {
			t.Errorf("among those that are cut off (%v): got %+v, with %+v", cutOff, origin.answers, origin.Mark)
		}
	}
}

func TestALostPeerThatIsNotInTheRosterIsNotNamedSilent(t *testing.T) {
	for id, named := range map[skipplus.ID]int{stranger(): 1, stranger() + 1: 0} {
		a := lookingUp(t, id)
		a.hear(600, wire.Report{Finding: wire.Result, Range: skipplus.Only(id), Silent: repairtest.Peers(id)})
		if a.f.run(time.Second); len(a.answers) != 1 || len(a.answers[0].Silent) != named {
			t.Errorf("the lookup of %d gave %+v", id, a.answers)
		}
		a = listing(t, skipplus.Range{From: id, To: id + 2}, 10)
		a.hear(600, wire.Report{Finding: wire.Result, Range: skipplus.Range{From: id, To: id + 2}, Silent: repairtest.Peers(id)})
		if a.f.run(time.Second); len(a.answers) != 1 || len(a.answers[0].Silent) != named {
			t.Errorf("the range from %d gave %+v", id, a.answers)
		}
	}
}

func TestOtherRostersDoNotVouchForAHoleWhileThisOneHasASignOfAnotherFleet(t *testing.T) {
	hole := skipplus.Range{From: 301, To: 309}
	for _, merging := range []bool{false, true} {
		a := listing(t, hole, 10)
		if merging {
			a.Roster.OnEnlist(&wire.Enlist{IDs: []skipplus.ID{5000}, Sign: true})
		}
		a.hearRosterOf(0, hole)
		a.hearRosterOf(1, hole)
		if a.f.run(time.Second); (len(a.answers) == 0) != merging {
			t.Errorf("while merging (%v), got %+v", merging, a.answers)
		}
	}
}

func TestAShortRequestAmongGatewaysThatAreAllCutOffIsAnsweredInTime(t *testing.T) {
	f := newFleet(t)
	f.crash(320, 330)
	f.bury()
	for id, g := range f.gateways {
		g.Mark.IsCutOff = id != askerID
	}
	origin := f.gateways[askerID]
	origin.searches.Range(search.RangeRequest{Range: feeder, Limit: 10, Timeout: safety.SecondOpinion})
	if f.run(timeout); len(origin.answers) != 1 || origin.answers[0].Outcome != search.Complete || !origin.Mark.WasTold {
		t.Errorf("got %+v, with %+v", origin.answers, origin.Mark)
	}
}

func TestAnIDThatWasOnlyDeniedIsNotNamedSilent(t *testing.T) {
	for id, named := range map[skipplus.ID]int{stranger(): 1, stranger() + 1: 0} {
		a := listing(t, skipplus.Only(id), 10)
		a.hear(600, wire.Report{Finding: wire.Result, Range: skipplus.Only(id)})
		if a.f.run(time.Second); len(a.answers) != 1 || len(a.answers[0].Silent) != named {
			t.Errorf("the range of %d gave %+v", id, a.answers)
		}
	}
}
