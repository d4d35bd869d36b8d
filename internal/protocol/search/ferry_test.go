package search_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const ferryAsker, ferryWay = 20, 330

// askFerry has the way asked for the feeder at an address, and returns what it reports within a while. Its own word is always shed.
func (f *fleet) askFerry(at netip.AddrPort, missed skipplus.ID, period time.Duration) (reports []wire.Report) {
	f.lost = func(from, to skipplus.ID, m wire.Message) bool {
		r, report := m.(*wire.Report)
		if report && to == ferryAsker && r.Ferried {
			reports = append(reports, r.Clone())
		}
		return report && from == ferryWay && r.Finding == wire.OwnWord
	}
	f.gateways[ferryWay].Router.OnQuery(repairtest.From(ferryAsker), &wire.Query{
		To: wire.Pointer{ID: ferryWay, Address: at}, Ticket: wire.Ticket{Search: 1}, Purpose: wire.List, Way: wire.Help,
		Leg: wire.FarWay, Subject: missed, Range: feeder, Limit: 100, Left: wire.SpanOf(timeout), Detailed: true,
	})
	f.run(period)
	return reports
}

func TestAWayFerriesItsOwnWordWithItsProfileAndTheAddressThatWasReached(t *testing.T) {
	f := newFleet(t)
	f.gateways[ferryWay].Router.Profile = []byte("bay 3")
	reached := wire.Pointer{ID: ferryWay, Address: netip.MustParseAddrPort("10.9.9.9:7470")}
	reports := f.askFerry(reached.Address, 300, time.Second)
	if len(reports) != 1 || len(reports[0].Living) != feederMembers {
		t.Fatalf("it reports %+v", reports)
	}
	i := slices.Index(reports[0].Living, reached)
	if i < 0 || !bytes.Equal(reports[0].Word(i).Profile, []byte("bay 3")) {
		t.Errorf("it reports %+v", reports[0])
	}
}

func TestAWayAsksNoMoreThanItIsAsked(t *testing.T) {
	f := newFleet(t)
	f.crash(300, 310, 320, 340, 350, 360)
	f.askFerry(coretest.Peer(ferryWay).Address, 300, time.Second)
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if q, query := m.(*wire.Query); query && from == ferryWay && !q.Origin.IsValid() {
			t.Errorf("it asks %+v", q)
		}
		return false
	}
	f.run(timeout)
}

// crossings counts the questions that a way passes on, when it is asked for one id all the time and so many notices wait.
func crossings(t *testing.T, waiting int) (count int) {
	f := newFleet(t)
	way := f.gateways[ferryWay]
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if q, query := m.(*wire.Query); query && from == ferryWay && q.Purpose == wire.List {
			count++
		}
		return false
	}
	for end := way.Self.Now + timeout; way.Self.Now < end; f.run(hop) {
		way.Router.OnQuery(repairtest.From(ferryAsker), &wire.Query{
			To: coretest.Peer(ferryWay), Purpose: wire.List, Way: wire.Help, Leg: wire.NearWay,
			Subject: 300, Range: skipplus.Only(300), Left: wire.SpanOf(timeout),
		})
		for _, id := range ids[:waiting] {
			way.Pacer.Post(pacer.Notices, coretest.Peer(id).Address, &wire.Receipt{Number: 1})
		}
	}
	return count
}

func TestAFullWayCrossesLessOftenForOneID(t *testing.T) {
	if idle, full := crossings(t, 0), crossings(t, 50); full == 0 || 2*full > idle {
		t.Errorf("it crossed %d times when idle, and %d when full", idle, full)
	}
}

func TestASearchWaitsForItsMostPatientWaiter(t *testing.T) {
	f, collector := newFleet(t), skipplus.ID(100)
	f.crash(330)
	for origin, left := range []time.Duration{timeout, time.Second} {
		f.gateways[collector].Router.OnQuery(repairtest.From(ids[origin]), &wire.Query{
			To: coretest.Peer(collector), Purpose: wire.List, Way: wire.Last, Range: feeder, Limit: 100, Left: wire.SpanOf(left),
		})
	}
	asked := 0
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if q, query := m.(*wire.Query); query && from == collector && !q.Origin.IsValid() {
			if asked++; q.Left.Duration() < timeout/2 {
				t.Fatalf("it asks others to wait only for %v", q.Left.Duration())
			}
		}
		return false
	}
	if f.run(time.Second); asked == 0 {
		t.Error("it asks nobody")
	}
}

func TestACenterScoutsForItselfWhereOnlyItReachesTheMembers(t *testing.T) {
	f := newFleet(t)
	center := f.gateways[ferryWay]
	center.Self.Budget = 4096
	var living []wire.Pointer
	f.lost = func(from, to skipplus.ID, m wire.Message) bool {
		r, report := m.(*wire.Report)
		if report && to == ferryAsker && r.Ferried {
			living = append(living, r.Living...)
		}
		return from != ferryWay && to != ferryWay
	}
	center.Router.OnQuery(repairtest.From(ferryAsker), &wire.Query{
		To: coretest.Peer(ferryWay), Ticket: wire.Ticket{Search: 1}, Purpose: wire.List, Way: wire.Help,
		Leg: wire.FarWay, Subject: 300, Range: feeder, Limit: 100, Left: wire.SpanOf(timeout),
	})
	f.run(time.Second)
	if len(living) != feederMembers {
		t.Errorf("it reports %v", living)
	}
}
