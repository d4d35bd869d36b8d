package route_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const origin = 9001

type sentQuery = repairtest.Sent[*wire.Query]

// The fleet's ids are multiples of ten, so all others are absent.
var fleet = repairtest.Span(10, 3000, 10)

func query(purpose wire.Purpose, subject skipplus.ID) wire.Query {
	return wire.Query{Purpose: purpose, Subject: subject, Range: skipplus.Only(subject), Ticket: wire.Ticket{Search: 7}, Origin: coretest.Peer(origin).Address}
}

// pass hands a query to a gateway, and returns the queries and reports that it then sends.
func pass(r *routetest.Rig, q wire.Query) ([]sentQuery, []repairtest.Sent[*wire.Report]) {
	q.To = coretest.Peer(r.Self.ID)
	r.Router.OnQuery(repairtest.From(origin), &q)
	sent := r.Take()
	return repairtest.Only[*wire.Query](sent), repairtest.Only[*wire.Report](sent)
}

// network follows queries through a fleet whose tables are exact.
type network map[skipplus.ID]*routetest.Rig

func (n network) at(id skipplus.ID) *routetest.Rig {
	if n[id] == nil {
		n[id] = routetest.InFleet(id, fleet)
	}
	return n[id]
}

// follow returns the reports that a query leads to, and the gateways that keep it.
func (n network) follow(from skipplus.ID, q wire.Query) (reports []*wire.Report, keepers []skipplus.ID) {
	n.at(from).Pass(time.Second)
	n.at(from).Router.Launch(&q)
	for queue := repairtest.Only[*wire.Query](n.at(from).Take()); len(queue) > 0; queue = queue[1:] {
		r := n.at(queue[0].To)
		r.Pass(time.Second)
		onward, told := pass(r, *queue[0].Message)
		for _, s := range told {
			reports = append(reports, s.Message)
		}
		if queue = append(queue, onward...); len(r.Router.Kept()) > 0 {
			keepers = append(keepers, r.Self.ID)
		}
	}
	return reports, keepers
}

func TestEveryCopyOfALookupFindsTheLivingAndDeniesTheAbsentInFewHops(t *testing.T) {
	n := network{}
	for i := range 600 {
		subject, from := skipplus.ID(10+5*i), fleet[i*37%len(fleet)]
		q := query(wire.Locate, subject)
		q.Copy, q.Trace = uint8(i/2%4), true
		reports, keepers := n.follow(from, q)
		if len(reports) != 1 || len(keepers) > 0 {
			// A gateway that holds the subject may be the last hop, and then calls it for the origin.
			if len(reports) > 0 || len(keepers) != 1 || n.at(keepers[0]).Neighbor(subject) == nil {
				t.Errorf("%d from %d: %d reports, and kept by %d", subject, from, len(reports), keepers)
			}
			continue
		}
		m, lives := reports[0], subject%10 == 0
		if m.Range != skipplus.Only(subject) || (m.Finding == wire.OwnWord) != lives || (len(m.Living) == 1) != lives || m.Hops > 6 || len(m.Path) != int(m.Hops) {
			t.Errorf("%d from %d: %+v", subject, from, m)
		}
	}
}

func TestARangeHasOneCollectorFromAnyOrigin(t *testing.T) {
	n := network{}
	for name := range skipplus.ID(20) {
		var collectors []skipplus.ID
		for _, from := range repairtest.Span(10, 3000, 310) {
			_, keepers := n.follow(from, query(wire.List, name<<32))
			collectors = append(collectors, keepers...)
		}
		if len(collectors) != 10 || len(slices.Compact(collectors)) != 1 {
			t.Errorf("name %d has the collectors %d", name, collectors)
		}
	}
}

func TestAQueryAlongTheLineEndsBesideAnEmptyRangeOrInAFullOne(t *testing.T) {
	n := network{}
	for ids, speakers := range map[skipplus.Range][]skipplus.ID{{From: 2001, To: 2009}: {2000}, {From: 5000, To: 6000}: {3000}, {From: 995, To: 1015}: {990, 1000, 1010}} {
		q := query(wire.Open, ids.From)
		q.Way, q.Range = wire.ByID, ids
		if reports, _ := n.follow(20, q); len(reports) != 1 || !slices.Contains(speakers, reports[0].Living[0].ID) {
			t.Errorf("%v: %+v", ids, reports)
		}
	}
}

func TestAGatewaysOwnWord(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	if _, told := pass(r, query(wire.Locate, 1000)); len(told) != 1 || told[0].To != origin || string(told[0].Message.Profile) != routetest.Profile {
		t.Errorf("a lookup gets %+v", told)
	}
	_, told := pass(r, query(wire.Call, 1000))
	if m := told[0].Message; m.Range != (skipplus.Range{From: 991, To: 1009}) || m.Recent || !slices.Equal(m.Near, repairtest.Peers(990, 1010)) {
		t.Errorf("a call gets %+v", m)
	}
	open := query(wire.Open, 1000)
	open.Range = skipplus.Range{From: 975, To: 1025}
	if _, told = pass(r, open); !slices.Equal(told[0].Message.Near, repairtest.Peers(980, 990, 1010, 1020)) {
		t.Errorf("an opening gets %+v", told[0].Message)
	}
	open.Range = skipplus.WholeLine
	if _, told = pass(r, open); len(told) != 1 || !slices.Contains(told[0].Message.Near, coretest.Peer(1010)) {
		t.Errorf("a wide opening gets %+v", told)
	}
}

func TestWithoutTenureAGatewayDeniesNothingAndVouchesForNothing(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	r.Tenure.Restart()
	last := query(wire.Locate, 1001)
	last.Way = wire.Last
	if onward, told := pass(r, last); len(onward)+len(told) > 0 || len(r.Router.Kept()) != 1 {
		t.Errorf("it sent %+v and %+v", onward, told)
	}
	if _, told := pass(r, query(wire.Call, 1000)); told[0].Message.Range != skipplus.Only(1000) {
		t.Errorf("it vouches for %v", told[0].Message.Range)
	}
}

func TestOnlyATrustedRosterIsTold(t *testing.T) {
	r, q := routetest.InFleet(1000, fleet), query(wire.Expect, 15)
	q.Range.To = 45
	if _, told := pass(r, q); len(told) != 1 || told[0].Message.Range != q.Range || !slices.Equal(told[0].Message.Roster, []skipplus.ID{20, 30, 40}) {
		t.Errorf("it told %+v", told)
	}
	r.Roster.OnStanding(r.Neighbor(990), &wire.Standing{Roster: 1})
	if _, told := pass(r, q); len(told) > 0 {
		t.Errorf("having seen another that differs, it told %+v", told)
	}
}

func TestStrayLoopingAndRepeatedQueriesAreDropped(t *testing.T) {
	r, q := routetest.InFleet(1000, fleet), query(wire.Locate, 1000)
	q.To = coretest.Peer(1001)
	if r.Router.OnQuery(repairtest.From(origin), &q); len(r.Take()) > 0 {
		t.Error("it answered for the gateway that had its address before")
	}
	q.Hops = 255
	if _, told := pass(r, q); len(told) > 0 {
		t.Error("it took a query that has gone round and round")
	}
	q.Hops, q.Twice = 0, true
	_, first := pass(r, q)
	if _, second := pass(r, q); len(first) == 0 || len(second) > 0 {
		t.Errorf("a query got %d reports, and its repeat %d", len(first), len(second))
	}
}

func TestAHopThatGivesNoReceiptIsGoneAround(t *testing.T) {
	for _, receipted := range [...]bool{true, false} {
		r, q := routetest.InFleet(1000, fleet), query(wire.Locate, 1<<40)
		q.Careful, q.Receipt, q.To = true, 77, coretest.Peer(1000)
		r.Router.OnQuery(repairtest.From(origin), &q)
		sent := r.Take()
		receipts, first := repairtest.Only[*wire.Receipt](sent), repairtest.Only[*wire.Query](sent)
		if len(receipts) != 1 || receipts[0].Message.Number != 77 || len(first) != 1 {
			t.Fatalf("it sent %+v", sent)
		}
		if receipted {
			r.Router.OnReceipt(&wire.Receipt{Number: first[0].Message.Receipt})
		}
		r.Self.Now = min(r.Router.DueAt(), r.Self.Now+time.Minute)
		r.Router.Advance()
		if next := repairtest.Receivers(repairtest.Only[*wire.Query](r.Take())); (len(next) == 0) != receipted || slices.Contains(next, first[0].To) {
			t.Errorf("receipted is %v, and after %d it tried %d", receipted, first[0].To, next)
		}
	}
}

// beset has a gateway called so many times a round. It returns whether that had itself spared, and the most collectors that it called for.
func beset(r *routetest.Rig, perRound int) (spared bool, collectors uint8) {
	for range 30 {
		r.Pass(r.Self.Round)
		for i := range perRound {
			q := query(wire.Call, 1000)
			q.To, q.Ticket.Search = coretest.Peer(1000), uint32(i)
			r.Router.OnQuery(repairtest.From(origin), &q)
		}
		sent := r.Take()
		spared = spared || len(repairtest.Only[*wire.Spare](sent)) > 0
		for _, s := range repairtest.Only[*wire.Report](sent) {
			collectors = max(collectors, s.Message.Collectors)
		}
	}
	return spared, collectors
}

func TestACrowdIsSharedOutAndAFewAskersAreNot(t *testing.T) {
	for perRound, crowd := range map[int]bool{1: false, 200: true} {
		if spared, collectors := beset(routetest.InFleet(1000, fleet), perRound); spared != crowd || (collectors > 0) != crowd {
			t.Errorf("at %d calls a round, spared is %v, with %d collectors", perRound, spared, collectors)
		}
	}
}

func TestWithLongChainsOnlyALargerCrowdGoesToCollectors(t *testing.T) {
	for _, c := range []struct {
		perRound       int
		long, collects bool
	}{{25, false, true}, {25, true, false}, {200, true, true}} {
		r := routetest.InFleet(1000, fleet)
		r.Self.LongChain = c.long
		if _, collectors := beset(r, c.perRound); (collectors > 0) != c.collects {
			t.Errorf("%+v: it called for %d", c, collectors)
		}
	}
}

func TestQueriesForASparedGatewayGoToItsNeighbors(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	r.Router.OnSpare(&wire.Spare{Subject: 1010, Onward: true})
	if told := repairtest.Receivers(repairtest.Only[*wire.Spare](r.Take())); len(told) != len(r.Table.Neighbors)-1 || slices.Contains(told, 1010) {
		t.Errorf("it passed the word to %d", told)
	}
	if onward, _ := pass(r, query(wire.Locate, 1010)); len(onward) > 0 || len(r.Router.Kept()) != 1 {
		t.Errorf("it sent %+v", onward)
	}
}

func TestASlowNeighborIsIntroducedToItsKinWhileOthersDie(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	for range 20 {
		r.Neighbor(990).Echoed(r.Self.Now, 3*time.Second)
	}
	if r.Router.Advance(); len(r.Take()) > 0 || r.Router.DueAt() != base.Never {
		t.Error("it is busy in a calm fleet")
	}
	r.Lose(1010, overlay.Silent)
	r.Router.Advance()
	sent := repairtest.Only[*wire.Query](r.Take())
	if len(sent) == 0 || sent[0].Message.Purpose != wire.Introduce || sent[0].Message.Subject != 990 {
		t.Fatalf("it sent %+v", sent)
	}
	// One that should hold the gateway, and does not, stops denying it.
	introduction, last := query(wire.Introduce, 1001), query(wire.Locate, 1001)
	last.Way = wire.Last
	pass(r, introduction)
	if _, told := pass(r, last); len(told) > 0 {
		t.Errorf("it told %+v", told[0].Message)
	}
}

// The other holders that its views show may have died unnoticed, or see no reason to speak. So holders cannot take turns.
func TestAJammedNeighborIsIntroducedEverySecondWhoeverElseHoldsIt(t *testing.T) {
	const seconds = 10
	r := routetest.InFleet(1000, fleet)
	for range 20 {
		r.Neighbor(990).Echoed(r.Self.Now, 3*time.Second)
	}
	r.Detector.OnSync(r.Neighbor(990), &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Fragile: true})
	r.Lose(1010, overlay.Silent)
	for second := range seconds {
		r.Router.Advance()
		first := func(s repairtest.Sent[*wire.Query]) bool { return s.Message.Subject == 990 && s.Message.Careful }
		sent := repairtest.Only[*wire.Query](r.Take())
		if !slices.ContainsFunc(sent, first) {
			t.Errorf("no word of it in second %d", second)
		}
		for _, s := range sent {
			r.Router.OnReceipt(&wire.Receipt{Number: s.Message.Receipt})
		}
		r.Pass(time.Second)
	}
}

func TestWordOfAMissingGatewayIsPassedOnOnceAndHoldsItsQueries(t *testing.T) {
	r, introduction := routetest.InFleet(1000, fleet), query(wire.Introduce, 1001)
	introduction.Way = wire.Last
	if sent, _ := pass(r, introduction); len(sent) == 0 {
		t.Error("it kept the word to itself")
	}
	for _, q := range []wire.Query{introduction, query(wire.Locate, 1001)} {
		if sent, told := pass(r, q); len(sent)+len(told) > 0 {
			t.Errorf("after %+v it sent %+v and %+v", q, sent, told)
		}
	}
}

func TestJunkInTheRouterDrains(t *testing.T) {
	for seed := range uint64(30) {
		r := routetest.InFleet(1000, fleet)
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.Router)
		for range 30 {
			r.Pass(time.Second)
			r.Router.Advance()
		}
		if due := r.Router.DueAt(); due != base.Never {
			t.Errorf("seed %d: it is due in %v", seed, due-r.Self.Now)
		}
	}
}
