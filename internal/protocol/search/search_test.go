package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	timeout = 10 * time.Second
	// hop is how long a message takes.
	hop = 20 * time.Millisecond
)

var (
	ids    = repairtest.Span(10, 600, 10)
	feeder = skipplus.Range{From: 295, To: 365}
)

type gateway struct {
	*routetest.Rig
	searches search.Searches
	answers  []search.Answer
}

// fleet carries the messages of the answering layers. There is no repair: the test says who learns of a death.
type fleet struct {
	t        *testing.T
	ids      []skipplus.ID
	gateways map[skipplus.ID]*gateway
	// lost, if set, sees each message, and picks those that do not arrive.
	lost func(from, to skipplus.ID, m wire.Message) bool
}

func newFleet(t *testing.T) *fleet { return fleetOf(t, ids) }

func fleetOf(t *testing.T, ids []skipplus.ID) *fleet {
	f := &fleet{t: t, ids: ids, gateways: map[skipplus.ID]*gateway{}}
	for _, id := range ids {
		g := &gateway{Rig: routetest.InFleet(id, ids)}
		g.searches = search.New(&g.Router, func(a search.Answer) { g.answers = append(g.answers, a) })
		f.gateways[id] = g
	}
	return f
}

func (f *fleet) run(period time.Duration) {
	for range period / hop {
		sent := map[skipplus.ID][]repairtest.Sent[wire.Message]{}
		for id, g := range f.gateways {
			g.Pass(hop)
			g.Router.Advance()
			g.searches.Advance()
			g.Replier.Advance()
			sent[id] = g.Take()
		}
		for _, from := range f.ids {
			for _, s := range sent[from] {
				if to := f.gateways[s.To]; to != nil && (f.lost == nil || !f.lost(from, s.To, s.Message)) {
					to.receive(from, s.Message)
				}
			}
		}
	}
}

func (g *gateway) receive(from skipplus.ID, message wire.Message) {
	switch m := message.(type) {
	case *wire.Query:
		g.Router.OnQuery(repairtest.From(from), m)
	case *wire.Receipt:
		g.Router.OnReceipt(m)
	case *wire.Report:
		g.searches.OnReport(coretest.Peer(from), m)
	}
}

func (f *fleet) crash(dead ...skipplus.ID) {
	for _, id := range dead {
		delete(f.gateways, id)
	}
}

// bury gives every neighbor its verdict on those that have crashed, and takes them out of the views.
func (f *fleet) bury() {
	for id, g := range f.gateways {
		for _, n := range slices.Clone(g.Table.Neighbors) {
			if f.gateways[n.ID] == nil {
				g.Lose(n.ID, overlay.Silent)
				continue
			}
			var view []skipplus.ID
			for _, other := range g.Table.ViewOf(n) {
				if other.ID != id && f.gateways[other.ID] != nil {
					view = append(view, other.ID)
				}
			}
			g.Show(n.ID, view...)
		}
	}
}

func (f *fleet) lookup(origin, id skipplus.ID) {
	f.gateways[origin].searches.Lookup(search.LookupRequest{Tag: 5, ID: id, Timeout: timeout, Trace: true})
}

func (f *fleet) list(origin skipplus.ID, r skipplus.Range, limit int) {
	f.gateways[origin].searches.Range(search.RangeRequest{Tag: 5, Range: r, Limit: limit, Timeout: timeout})
}

// answer runs until a gateway's one request has ended.
func (f *fleet) answer(origin skipplus.ID, want search.Outcome) search.Answer {
	f.t.Helper()
	g := f.gateways[origin]
	for end := g.Self.Now + timeout + hop; len(g.answers) == 0 && g.Self.Now <= end; {
		f.run(hop)
	}
	answers := g.answers
	if g.answers = nil; len(answers) != 1 || answers[0].Outcome != want || answers[0].Tag != 5 {
		f.t.Fatalf("%d got %+v, want %v", origin, answers, want)
	}
	return answers[0]
}

func (f *fleet) mustList(origin skipplus.ID, members ...skipplus.ID) search.Answer {
	f.t.Helper()
	answer := f.answer(origin, search.Complete)
	if !slices.Equal(answer.Members, repairtest.Peers(members...)) {
		f.t.Fatalf("%d lists %s, want %d", origin, coretest.Names(answer.Members), members)
	}
	return answer
}

func (f *fleet) mustWait(origin skipplus.ID, period time.Duration) {
	f.t.Helper()
	if f.run(period); len(f.gateways[origin].answers) > 0 {
		f.t.Fatalf("%d got %+v", origin, f.gateways[origin].answers)
	}
}

func TestLookups(t *testing.T) {
	f := newFleet(t)
	for _, id := range [...]skipplus.ID{20, 30, 330, 600} {
		f.lookup(20, id)
		a := f.answer(20, search.Found)
		if a.Gateway != coretest.Peer(id) || string(a.Profile) != routetest.Profile || len(a.Path) != a.Hops || (a.Hops == 0) != (id == 20) {
			t.Errorf("%d: %+v", id, a)
		}
		f.lookup(20, id+1)
		f.answer(20, search.NotFound)
	}
}

func TestAThirdOfAllMessagesLostCostsOnlyTime(t *testing.T) {
	f, random := newFleet(t), coretest.Scrambler(1, 0)
	f.lost = func(_, _ skipplus.ID, _ wire.Message) bool { return random.IntN(3) == 0 }
	for _, origin := range repairtest.Span(10, 600, 90) {
		f.lookup(origin, 330)
		f.answer(origin, search.Found)
		f.list(origin, feeder, 100)
		f.mustList(origin, repairtest.Span(300, 360, 10)...)
	}
}

func TestTheDeadAreDeniedAtTheirVerdictAndNoSooner(t *testing.T) {
	f := newFleet(t)
	f.crash(330)
	f.lookup(20, 330)
	f.mustWait(20, timeout/2)
	f.bury()
	f.answer(20, search.NotFound)
}

func TestOneViewThatListsAGatewayHoldsUpItsDenial(t *testing.T) {
	f := newFleet(t)
	f.crash(330)
	f.bury()
	for _, g := range f.gateways {
		g.Show(g.Table.Neighbors[0].ID, 330)
	}
	f.lookup(20, 330)
	if a := f.answer(20, search.Retry); a.Reason != search.ReasonRepairing {
		t.Errorf("the reason is %q", a.Reason)
	}
}

func TestAnOriginTakesNoDenialOfANeighborThatItHasNoDoubtOf(t *testing.T) {
	f := newFleet(t)
	origin := f.gateways[320]
	f.crash(320, 330)
	f.bury()
	f.gateways[320] = origin
	f.lost = func(_, to skipplus.ID, m wire.Message) bool { _, query := m.(*wire.Query); return query && to == 320 }
	origin.searches.Lookup(search.LookupRequest{Tag: 5, ID: 330, Timeout: timeout})
	if f.mustWait(320, timeout/2); !origin.Probed(330) {
		t.Error("it did not try the neighbor")
	}
	origin.Doubt(330)
	f.answer(320, search.NotFound)
}

func TestAGatewayThatOnlyItsNeighborsReachIsFoundAndFindsOthers(t *testing.T) {
	f := newFleet(t)
	shy := f.gateways[330]
	far := ids[slices.IndexFunc(ids, func(id skipplus.ID) bool { return shy.Neighbor(id) == nil })]
	f.lost = func(from, to skipplus.ID, _ wire.Message) bool { return to == 330 && shy.Neighbor(from) == nil }
	f.lookup(far, 330)
	f.answer(far, search.Found)
	f.list(far, feeder, 100)
	f.mustList(far, repairtest.Span(300, 360, 10)...)
	f.lookup(330, far)
	f.answer(330, search.Found)
	f.list(330, skipplus.Range{To: 45}, 100)
	f.mustList(330, 10, 20, 30, 40)
}

func TestPagesAddUpToTheRange(t *testing.T) {
	f := newFleet(t)
	for _, limit := range [...]int{1, 7, 60, search.MaxLimit} {
		var members []wire.Pointer
		for page := (search.Answer{More: true}); page.More; {
			f.list(200, skipplus.Range{From: page.Next, To: skipplus.MaxID}, limit)
			page = f.answer(200, search.Complete)
			if members = append(members, page.Members...); len(page.Members) > limit || len(page.Silent) > 0 {
				t.Fatalf("a page of %d is %+v", limit, page)
			}
		}
		if !slices.Equal(members, repairtest.Peers(ids...)) {
			t.Errorf("pages of %d list %s", limit, coretest.Names(members))
		}
	}
}

func TestAnEmptyRangeIsCompleteAndHasFlanks(t *testing.T) {
	f := newFleet(t)
	f.gateways[20].searches.Range(search.RangeRequest{Tag: 5, Range: skipplus.Range{From: 401, To: 409}, Limit: 10, Timeout: timeout, Flanks: true})
	if a := f.mustList(20); a.More || !slices.Contains(a.Flanks, coretest.Peer(400)) {
		t.Errorf("it got %+v", a)
	}
}

func TestADamagedFeederWaitsForVerdictsAndNamesTheSilent(t *testing.T) {
	for _, dead := range [][]skipplus.ID{{330}, {300, 310, 320, 330, 360}, repairtest.Span(280, 380, 10)} {
		f := newFleet(t)
		f.crash(dead...)
		f.list(20, feeder, 100)
		f.mustWait(20, 2*time.Second)
		f.bury()
		var living, silent, named []skipplus.ID
		for _, id := range repairtest.Span(300, 360, 10) {
			if slices.Contains(dead, id) {
				silent = append(silent, id)
			} else {
				living = append(living, id)
			}
		}
		for _, gateway := range f.mustList(20, living...).Silent {
			named = append(named, gateway.ID)
		}
		if !slices.Equal(named, silent) {
			t.Errorf("it names %d as silent, want %d", named, silent)
		}
	}
}

func TestARangeThatGivesUpListsThoseWhoSpoke(t *testing.T) {
	f := newFleet(t)
	f.crash(330)
	f.list(20, feeder, 100)
	if a := f.answer(20, search.Retry); !slices.Equal(a.Members, repairtest.Peers(300, 310, 320, 340, 350, 360)) {
		t.Errorf("it lists %s", coretest.Names(a.Members))
	}
}

func TestACrowdForOneRangeSparesItsMembersAndGetsNoOldWord(t *testing.T) {
	f, calls, asked := newFleet(t), 0, 0
	f.lost = func(_, to skipplus.ID, m wire.Message) bool {
		if q, query := m.(*wire.Query); query && to == 330 && q.Subject == 330 {
			calls++
		}
		return false
	}
	crowd := func(period time.Duration) {
		for range period / hop {
			f.list(ids[asked%25], feeder, 100)
			f.list(ids[(asked+1)%25], feeder, 100)
			asked += 2
			f.run(hop)
		}
	}
	crowd(3 * time.Second)
	calls, asked = 0, 0
	if crowd(2 * time.Second); calls > asked/2 {
		t.Errorf("%d ranges called a member %d times", asked, calls)
	}
	f.run(time.Second)
	for _, id := range ids[:25] {
		g := f.gateways[id]
		if len(g.answers) != 20 || slices.ContainsFunc(g.answers, func(a search.Answer) bool { return a.Outcome != search.Complete || len(a.Members) != 7 }) {
			t.Fatalf("%d got %+v", id, g.answers)
		}
		g.answers = nil
	}
	f.crash(330)
	f.list(20, feeder, 100)
	f.mustWait(20, time.Second)
}

func TestARetryNamesItsCause(t *testing.T) {
	for want, spoil := range map[search.Reason]func(*fleet, *gateway){
		search.ReasonTimeout: func(f *fleet, _ *gateway) { f.lost = func(_, _ skipplus.ID, _ wire.Message) bool { return true } },
		search.ReasonNotJoined: func(_ *fleet, g *gateway) {
			g.Self.Joined, g.Standing = false, wire.Standing{Roster: 1, Unlisted: wire.SpanOf(timeout)}
		},
		search.ReasonStopping: func(_ *fleet, g *gateway) { g.searches.Stop() },
	} {
		f := newFleet(t)
		f.lookup(20, 331)
		spoil(f, f.gateways[20])
		if a := f.answer(20, search.Retry); a.Reason != want {
			t.Errorf("the reason is %q, want %q", a.Reason, want)
		}
	}
}

func TestAFloodOfRequestsIsRefusedAtOnceAndTheRestEnd(t *testing.T) {
	const requests = 5000
	f := newFleet(t)
	g := f.gateways[20]
	f.crash(slices.DeleteFunc(slices.Clone(ids), func(id skipplus.ID) bool { return id == 20 })...)
	for range requests {
		f.lookup(20, 331)
	}
	if refused := len(g.answers); refused == 0 || refused == requests || g.answers[0].Reason != search.ReasonBusy {
		t.Fatalf("%d were refused", refused)
	}
	if f.run(timeout + time.Second); len(g.answers) != requests || g.searches.Advance() != base.Never {
		t.Errorf("%d have ended", len(g.answers))
	}
}
