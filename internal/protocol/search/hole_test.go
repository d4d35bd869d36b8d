package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hear hands the one range that a gateway has under way a report that is dated now.
func (g *gateway) hear(from skipplus.ID, ticket wire.Ticket, m wire.Report) {
	m.Ticket = ticket
	g.receive(from, &m)
	g.Pass(hop)
	g.searches.Advance()
}

// listAlone has gateway 20 start a range that nobody hears of, and returns its ticket.
func (f *fleet) listAlone(r skipplus.Range) (ticket wire.Ticket) {
	f.list(20, r, 10)
	return repairtest.Only[*wire.Query](f.gateways[20].Take())[0].Message.Ticket
}

// youngFlank is the word of a gateway that has only just lost all of its neighbors up to some id.
func youngFlank(id, upTo skipplus.ID) wire.Report {
	return wire.Report{Finding: wire.OwnWord, Living: repairtest.Peers(id), Range: skipplus.Range{From: id, To: upTo}, Recent: true}
}

func TestARecentTenureClosesNoHoleWithoutATrustedRoster(t *testing.T) {
	f := newFleet(t)
	origin, empty := f.gateways[20], skipplus.Range{From: 331, To: 339}
	origin.hear(330, f.listAlone(empty), youngFlank(330, 339))
	f.mustList(20)

	origin.Roster = roster.New(&origin.Self, &origin.Pacer, &origin.Table, roster.Saved{})
	origin.Take()
	origin.hear(290, f.listAlone(feeder), youngFlank(290, 400))
	if len(origin.answers) > 0 {
		t.Fatalf("it got %+v", origin.answers)
	}
	f.mustList(20, repairtest.Span(300, 360, 10)...)
}

func TestARecentTenureClosesNoHoleBeyondTheIDsThatAreEntered(t *testing.T) {
	f := newFleet(t)
	origin, dead := f.gateways[20], repairtest.Span(1000, 1999, 1)
	origin.Roster.OnEnlist(&wire.Enlist{IDs: append(dead, 2000)})
	ticket := f.listAlone(skipplus.Range{From: 1000, To: 3000})
	origin.hear(600, ticket, youngFlank(600, skipplus.MaxID))
	for _, id := range dead[:300] {
		origin.hear(600, ticket, wire.Report{Finding: wire.Result, Range: skipplus.Only(id)})
	}
	if len(origin.answers) > 0 {
		t.Errorf("it got %v without a word about 2000", origin.answers[0].Outcome)
	}
}

func TestOneRosterClosesNoHoleHoweverFewTheNeighbors(t *testing.T) {
	for _, neighbors := range [...]int{1, 2, 5} {
		f := newFleet(t)
		origin, empty := f.gateways[20], skipplus.Range{From: 331, To: 339}
		origin.Table.Neighbors = origin.Table.Neighbors[:neighbors]
		if neighbors <= 2 {
			origin.hear(10, f.listAlone(empty), wire.Report{Finding: wire.Expected, Range: empty})
			if len(origin.answers) != 1 {
				t.Fatalf("with %d neighbors, its own trusted roster is not the second", neighbors)
			}
			origin.answers = nil
			origin.Roster = roster.New(&origin.Self, &origin.Pacer, &origin.Table, roster.Saved{})
			origin.Take()
		}
		ticket := f.listAlone(empty)
		for range 2 {
			origin.hear(10, ticket, wire.Report{Finding: wire.Expected, Range: empty})
		}
		if len(origin.answers) > 0 {
			t.Fatalf("with %d neighbors, it got %+v", neighbors, origin.answers)
		}
		if origin.hear(30, ticket, wire.Report{Finding: wire.Expected, Range: empty}); len(origin.answers) != 1 {
			t.Errorf("with %d neighbors, two rosters are not enough", neighbors)
		}
	}
}

func TestAHoleIsClosedInTimeOnASlowPathWhereRostersSayNothing(t *testing.T) {
	f := newFleet(t)
	f.crash(330)
	f.bury()
	f.run(30 * time.Second)
	f.lost = func(_, _ skipplus.ID, m wire.Message) bool {
		q, query := m.(*wire.Query)
		return query && q.Purpose == wire.Expect
	}
	for _, g := range f.gateways {
		for range 50 {
			g.Pacer.Observe(time.Second)
		}
	}
	began := f.gateways[20].Self.Now
	f.list(20, skipplus.Range{From: 325, To: 335}, 10)
	f.mustList(20)
	if took := f.gateways[20].Self.Now - began; took > timeout/2 {
		t.Errorf("it took %v", took)
	}
}

func TestAFleetOfTwoClosesAHoleAtOnce(t *testing.T) {
	f := fleetOf(t, []skipplus.ID{100, 200})
	origin := f.gateways[200]
	origin.Roster.OnEnlist(&wire.Enlist{IDs: []skipplus.ID{50}})
	began := origin.Self.Now
	f.list(200, skipplus.Range{From: 1, To: 50}, 10)
	f.mustList(200)
	if took := origin.Self.Now - began; took > time.Second/4 {
		t.Errorf("it took %v", took)
	}
}

func TestTheLivingBeyondAPageFullOfTheDeadAreCalledUpToItsLength(t *testing.T) {
	f := newFleet(t)
	origin, beyond := f.gateways[20], repairtest.Span(5000, 5019, 1)
	origin.Roster.OnEnlist(&wire.Enlist{IDs: repairtest.Span(1001, 1999, 1)})
	ticket := f.listAlone(skipplus.Range{From: 1000, To: 6000})
	origin.hear(1000, ticket, wire.Report{Finding: wire.OwnWord, Living: repairtest.Peers(1000), Range: skipplus.Only(1000), Near: repairtest.Peers(beyond...)})
	called := slices.DeleteFunc(repairtest.Receivers(origin.Take()), func(id skipplus.ID) bool { return id < beyond[0] })
	if !slices.Equal(called, beyond[:9]) {
		t.Errorf("it called %v", called)
	}
}

func TestAPageThatBeginsWithADeadDistrictIsQuick(t *testing.T) {
	for _, dead := range [...]skipplus.ID{100, 480, 8000} {
		f := fleetOf(t, repairtest.Span(100000, 100590, 10))
		for _, g := range f.gateways {
			g.Roster.OnEnlist(&wire.Enlist{IDs: repairtest.Span(1, dead, 1)})
		}
		origin := f.gateways[100300]
		began := origin.Self.Now
		f.list(100300, skipplus.WholeLine, 256)
		answer := f.mustList(100300, f.ids...)
		if took := origin.Self.Now - began; took > time.Second/2 || len(answer.Silent) != min(int(dead), search.MaxLimit) {
			t.Errorf("with %d dead, it took %v and names %d as silent", dead, took, len(answer.Silent))
		}
	}
}

func TestARosterThatIsBeingComparedBacksARecentTenureOnlyIfItsGatewayHasBeenListening(t *testing.T) {
	for _, listening := range [...]bool{true, false} {
		f := newFleet(t)
		origin := f.gateways[20]
		origin.Roster.OnStanding(origin.Neighbor(10), &wire.Standing{Roster: 7})
		if !listening {
			origin.Tenure.Restart()
		}
		origin.hear(330, f.listAlone(skipplus.Range{From: 331, To: 339}), youngFlank(330, 339))
		if answered := len(origin.answers) > 0; answered != listening {
			t.Errorf("listening: %v, answered: %v", listening, answered)
		}
	}
}
