package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// These tests say what is not enough for an answer. Each also gives what is, so that the wait has no other cause.

// asker is an origin that hears only the reports that the test makes up.
type asker struct {
	*gateway
	f *fleet
	// ticket is that of its first query.
	ticket wire.Ticket
}

const askerID = 20

// newAsker makes a request. The rest of the fleet is left out.
func newAsker(t *testing.T, request func(*fleet)) *asker {
	a := &asker{f: newFleet(t)}
	a.gateway = a.f.gateways[askerID]
	a.f.gateways = map[skipplus.ID]*gateway{askerID: a.gateway}
	request(a.f)
	queries := repairtest.Only[*wire.Query](a.Take())
	if len(queries) == 0 {
		t.Fatal("it asked nobody")
	}
	a.ticket = queries[0].Message.Ticket
	return a
}

func listing(t *testing.T, ids skipplus.Range, limit int) *asker {
	return newAsker(t, func(f *fleet) { f.list(askerID, ids, limit) })
}

func (a *asker) hear(from skipplus.ID, m wire.Report) {
	m.Ticket.Search = a.ticket.Search
	m.Ticket.Stamp += a.ticket.Stamp
	a.receive(from, &m)
}

func (a *asker) hearDenied(ids ...skipplus.ID) {
	for _, id := range ids {
		a.hear(600, wire.Report{Finding: wire.Result, Range: skipplus.Only(id)})
	}
}

// hearRosterOf has the neighbor at a place in the table name the ids of a range.
func (a *asker) hearRosterOf(place int, ids skipplus.Range, expected ...skipplus.ID) {
	a.hear(a.Table.Neighbors[place].ID, wire.Report{Finding: wire.Expected, Range: ids, Roster: expected})
}

func (a *asker) mustWait() {
	a.f.t.Helper()
	a.f.mustWait(askerID, 5*hop)
}

func wordOf(id skipplus.ID, alone skipplus.Range) wire.Report {
	return wire.Report{Finding: wire.OwnWord, Living: repairtest.Peers(id), Range: alone}
}

func TestWordThatIsDatedAfterEveryQueryIsIgnored(t *testing.T) {
	a := newAsker(t, func(f *fleet) { f.lookup(askerID, 330) })
	word := wordOf(330, skipplus.Only(330))
	forged := word
	forged.Ticket.Stamp = uint32(time.Minute.Microseconds())
	a.hear(330, forged)
	a.mustWait()
	a.hear(330, word)
	a.f.answer(askerID, search.Found)
}

func TestOnlyASettledTenureRulesOutAnIDThatTheRosterExpects(t *testing.T) {
	a := listing(t, skipplus.Range{From: 320, To: 335}, 100)
	word := wordOf(320, skipplus.Range{From: 311, To: 339})
	word.Recent = true
	a.hear(320, word)
	a.mustWait()
	word.Recent = false
	a.hear(320, word)
	a.f.mustList(askerID, 320)
}

var emptyRange = skipplus.Range{From: 401, To: 409}

func TestAHoleNeedsTheRostersOfTwoGateways(t *testing.T) {
	a := listing(t, emptyRange, 100)
	for range 2 {
		a.hearRosterOf(0, emptyRange)
		a.mustWait()
	}
	a.hearRosterOf(1, emptyRange)
	a.f.mustList(askerID)
}

func TestTwoRostersCoverOnlyWhatBothSpokeOf(t *testing.T) {
	a := listing(t, emptyRange, 100)
	a.hearRosterOf(0, skipplus.Range{From: emptyRange.From, To: emptyRange.To - 4})
	a.hearRosterOf(1, emptyRange)
	a.mustWait()
	a.hearRosterOf(2, emptyRange)
	a.f.mustList(askerID)
}

// The counts lie on both sides of what a proof has room for, with a limit of 1.
func TestAnIDThatAProofHasNoRoomForIsNotPassedOver(t *testing.T) {
	wide := skipplus.Range{From: 10_000, To: 20_000}
	for _, count := range []skipplus.ID{100, 384, 385, 386, 387} {
		dead := repairtest.Span(wide.From, wide.From+count-1, 1)
		for _, deniedFirst := range []bool{true, false} {
			a := listing(t, wide, 1)
			if deniedFirst {
				a.hearDenied(dead...)
			}
			for place := range 2 {
				a.hearRosterOf(place, wide, append(dead, 15_000)...)
			}
			if !deniedFirst {
				a.hearDenied(dead...)
			}
			a.mustWait()
		}
	}
}

func TestAnOriginTakesNoDenialOfItself(t *testing.T) {
	a := newAsker(t, func(f *fleet) { f.lookup(askerID, askerID) })
	a.hearDenied(askerID)
	a.mustWait()
	a.hear(askerID, wordOf(askerID, skipplus.Only(askerID)))
	a.f.answer(askerID, search.Found)
}

func TestAnOriginThatHasLostEveryNeighborDeniesNobody(t *testing.T) {
	for _, alone := range []bool{false, true} {
		a := newAsker(t, func(f *fleet) { f.lookup(askerID, 331) })
		for alone && len(a.Table.Neighbors) > 0 {
			a.Lose(a.Table.Neighbors[0].ID, overlay.Abandoned)
		}
		a.hearDenied(331)
		a.Self.Now += hop
		if a.searches.Advance(); len(a.answers) == 0 != alone {
			t.Errorf("alone is %v, and it got %+v", alone, a.answers)
		}
	}
}

// The keeper is a neighbor of the subject.
const keeperID, subjectID = 320, 330

// keeping is a fleet in which the test hands the keeper its queries.
type keeping struct {
	*fleet
	// told is what each origin has been sent about the subject. withheld is the subject's word, while withholding.
	told        map[skipplus.ID][]wire.Finding
	withholding bool
	withheld    []*wire.Report
}

func newKeeping(t *testing.T) *keeping {
	k := &keeping{fleet: newFleet(t), told: map[skipplus.ID][]wire.Finding{}}
	k.lost = func(from, to skipplus.ID, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Report:
			if from == subjectID && k.withholding {
				k.withheld = append(k.withheld, m)
				return true
			}
			k.told[to] = append(k.told[to], m.Finding)
		case *wire.Bundle:
			t.Fatal("a few origins got a bundle")
		}
		return false
	}
	return k
}

func (k *keeping) ask(origin skipplus.ID, way wire.Way) {
	k.gateways[keeperID].receive(origin, &wire.Query{
		To: coretest.Peer(keeperID), Ticket: wire.Ticket{Search: 7}, Purpose: wire.Locate, Way: way, Doubt: true,
		Subject: subjectID, Range: skipplus.Only(subjectID), Left: wire.SpanOf(timeout),
	})
}

func (k *keeping) mustHaveTold(origin skipplus.ID, finding wire.Finding, want bool) {
	k.t.Helper()
	if slices.Contains(k.told[origin], finding) != want {
		k.t.Errorf("%d was told %v, and finding %d should be among them: %v", origin, k.told[origin], finding, want)
	}
}

func TestAKeeperServesOnlyThoseWhoCameBeforeItAsked(t *testing.T) {
	const early, late = 10, 20
	k := newKeeping(t)
	k.withholding = true
	k.ask(early, wire.Last)
	k.run(3 * hop)
	k.crash(subjectID)
	k.run(10 * hop)
	k.ask(late, wire.Last)
	k.run(hop)
	for _, word := range k.withheld {
		k.gateways[keeperID].receive(subjectID, word)
	}
	k.run(time.Second)
	k.mustHaveTold(early, wire.OwnWord, true)
	k.mustHaveTold(late, wire.OwnWord, false)
}

func TestAYoungTenureDeniesOnlyForAQueryThatHasMetTheBestKin(t *testing.T) {
	const met, onItsWay = 10, 20
	k := newKeeping(t)
	k.gateways[keeperID].Tenure.Restart()
	k.gateways[keeperID].Pass(6 * time.Second)
	k.crash(subjectID)
	k.ask(met, wire.Last)
	k.ask(onItsWay, wire.ByKin)
	k.run(hop)
	k.bury()
	k.run(2 * time.Second)
	k.mustHaveTold(met, wire.Result, true)
	k.mustHaveTold(onItsWay, wire.Result, false)
}

func TestALostPeerGetsALastCall(t *testing.T) {
	const origin = 10
	for _, returns := range []bool{true, false} {
		k := newKeeping(t)
		subject := k.gateways[subjectID]
		k.crash(subjectID)
		if k.bury(); returns {
			k.gateways[subjectID] = subject
		}
		k.ask(origin, wire.Last)
		k.run(time.Second)
		k.mustHaveTold(origin, wire.OwnWord, returns)
		k.mustHaveTold(origin, wire.Result, !returns)
	}
}

func TestALastCallGoesThroughANeighborTooWhereWaysAreFew(t *testing.T) {
	const origin, subject = 10, 50
	for last, want := range map[skipplus.ID]bool{80: true, 6000: false} {
		f, sought := fleetOf(t, repairtest.Span(10, last, 10)), false
		f.lost = func(_, _ skipplus.ID, m wire.Message) bool {
			seek, ok := m.(*wire.Seek)
			sought = sought || ok && slices.Equal(seek.Pointers, repairtest.Peers(subject))
			return false
		}
		f.crash(subject)
		f.bury()
		f.lookup(origin, subject)
		if f.answer(origin, search.NotFound); sought != want {
			t.Errorf("with ids up to %d, a neighbor was asked: %v", last, sought)
		}
	}
}

func TestAYoungTenureLeavesOpenAnIDThatTheRosterHasGainedSinceTheRangeBegan(t *testing.T) {
	const newcomer = 405
	a := listing(t, emptyRange, 100)
	a.Roster.OnEnlist(&wire.Enlist{IDs: []skipplus.ID{newcomer}})
	word := wordOf(400, skipplus.Range{From: 400, To: 409})
	word.Recent = true
	a.hear(400, word)
	a.mustWait()
	a.hearDenied(newcomer)
	a.f.mustList(askerID)
}
