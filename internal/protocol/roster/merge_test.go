package roster_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The last of the row brings another fleet's ids, which take far longer to pull than news takes to spread.
func TestNoRosterSpeaksWhileAnotherFleetsIDsAreOnTheirWay(t *testing.T) {
	const size = 5
	own := repairtest.Span(1, size, 1)
	all := slices.Concat(own, repairtest.Span(1000, 40000, 1))
	f := settledFleet(t, size, saved(0, own...))
	f.members[size-1].restart(saved(0, all...))
	for bridge := f.members[size-2]; bridge.Saved().Known.Len() == size; {
		f.run(base.DefaultRound)
	}
	f.run(f.members[0].SpreadTakes())
	for range 3 * soon / base.DefaultRound {
		f.run(base.DefaultRound)
		for _, m := range f.members {
			if has := m.Saved().Known.Len(); m.Trusted() && has < len(all) {
				t.Fatalf("%d trusts %d ids of %d", m.Self.ID, has, len(all))
			}
		}
	}
	f.mustAllTrust(all)
}

func TestAnAcknowledgedStrangerSilencesEveryRosterThatLacksIt(t *testing.T) {
	f := settledFleet(t, 4, saved(0, 1, 2, 3, 4))
	f.members[0].Befriend(99)
	f.members[0].standingFor(99)
	f.run(f.members[0].SpreadTakes())
	for _, m := range f.members {
		if m.Trusted() {
			t.Errorf("%d takes the stranger for the only one", m.Self.ID)
		}
	}
	f.run(soon)
	f.mustAllTrust([]skipplus.ID{1, 2, 3, 4, 99})
}

func TestASignSilencesNoRosterThatHasItsID(t *testing.T) {
	m := settledFleet(t, 2, saved(0, 1, 2, 70)).members[0]
	m.OnEnlist(&wire.Enlist{IDs: []skipplus.ID{70}, Sign: true})
	if m.Advance(); !m.Trusted() || len(m.Take()) > 0 {
		t.Error("it fell silent, or passed the sign on")
	}
}

func TestJoinersThatFoundOneAnotherFirstAreNamedToTheFleet(t *testing.T) {
	for _, joiners := range [][]skipplus.ID{{97}, {97, 98, 99}} {
		f := settledFleet(t, 3, roster.Saved{})
		late := f.members[2]
		late.restart(roster.Saved{})
		late.Self.Joined = false
		late.Befriend(joiners...)
		for _, id := range joiners {
			late.Neighbor(id).Joining = true
			late.standingFor(id)
		}
		for range base.AdjacentEvery / base.DefaultRound {
			late.Self.Now += base.DefaultRound
			late.Advance()
			late.Take()
		}
		late.OnStanding(late.Neighbor(2), f.members[1].standingFor(3))
		f.run(time.Second)
		if far := f.members[0]; !far.Saved().Known.Has(97) || far.Trusted() != (len(joiners) == 1) {
			t.Errorf("of %d, it has %d, and trusts them: %v", joiners, far.ids(), far.Trusted())
		}
	}
}

func TestJoinersAreNamedToAFleetWhoseRostersAreSilent(t *testing.T) {
	f := settledFleet(t, 3, roster.Saved{})
	late := f.members[2]
	late.restart(roster.Saved{})
	late.Self.Joined = false
	late.Befriend(97)
	late.Neighbor(97).Joining = true
	late.standingFor(97)
	for range base.AdjacentEvery / base.DefaultRound {
		late.Self.Now += base.DefaultRound
		late.Advance()
		late.Take()
	}
	late.OnStanding(late.Neighbor(2), &wire.Standing{})
	if late.Pacer.Waiting(pacer.Notices) != 1 {
		t.Error("a member that showed no digest was told of no joiner")
	}
	late.OnStanding(late.Neighbor(2), &wire.Standing{})
	if late.Pacer.Waiting(pacer.Notices) > 1 {
		t.Error("it was told twice")
	}
}

func TestAPullWaitsForASlowNeighbor(t *testing.T) {
	const roundTrip = 3 * time.Second
	m := settledFleet(t, 2, roster.Saved{}).members[0]
	slow := m.Neighbor(2)
	slow.Echoed(m.Self.Now, roundTrip)
	m.OnStanding(slow, &wire.Standing{Roster: m.standingFor(2).Roster + 1})
	asked := 0
	for range roundTrip / base.DefaultRound {
		m.Self.Now += base.DefaultRound
		m.Advance()
		asked += len(repairtest.Only[*wire.Compare](m.Take()))
	}
	if asked != 1 {
		t.Errorf("it asked %d times within a round trip", asked)
	}
}

func TestAPullThatOvertakesMuchNewsSilencesNobody(t *testing.T) {
	f := settledFleet(t, 3, roster.Saved{})
	f.lost = func(m wire.Message) bool { news, ok := m.(*wire.Enlist); return ok && !news.Sign }
	for _, m := range f.members {
		m.OnEnlist(&wire.Enlist{IDs: repairtest.Span(100, 199, 1)})
	}
	f.members[0].OnEnlist(&wire.Enlist{IDs: repairtest.Span(200, 229, 1)})
	f.sync(f.members[0])
	f.run(time.Second)
	if next := f.members[1]; !next.Saved().Known.Has(229) || next.standingFor(3).Roster == 0 {
		t.Errorf("it has %d ids, and shows %+v", len(next.ids()), next.standingFor(3))
	}
}
