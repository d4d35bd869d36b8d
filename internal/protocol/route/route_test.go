package route

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

const own, origin, ownNonce = 500, 7, 1 << 40

type fixture struct {
	*repairtest.Rig
	t       *testing.T
	claims  claims.Claims
	witness witness.Witness
	replier reply.Replier
	router  Router
	noCrowd
}

// noCrowd takes no query, but keeps those that it is given outright.
type noCrowd struct{ given []wire.Query }

func (*noCrowd) Intercept(*wire.Query, skipplus.ID) bool { return false }
func (*noCrowd) Ending(*wire.Query) bool                 { return false }
func (c *noCrowd) OnDiverted(q *wire.Query)              { c.given = append(c.given, *q) }
func (c *noCrowd) Collect(q *wire.Query)                 { c.given = append(c.given, *q) }
func (*noCrowd) Ranged(uint64, int)                      {}
func (*noCrowd) Crowded(*wire.Query) bool                { return false }
func (*noCrowd) Unheard(*wire.Query) bool                { return false }
func (*noCrowd) Count(*wire.Query)                       {}
func (*noCrowd) Tired() bool                             { return false }
func (*fixture) Awaits(nonce uint64) bool                { return nonce == ownNonce }
func (*fixture) OnReport(*wire.Report)                   {}

// newFixture returns a gateway that claims the gaps to its neighbors, and holds a will of each.
func newFixture(t *testing.T, neighbors ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, neighbors...), t: t}
	f.Pacer.Observe(90 * time.Millisecond)
	f.claims = claims.New(&f.Self, &f.Port, &f.Pacer, &f.Table, &f.Detector, &f.Contacts)
	f.witness = witness.New(&f.Self, &f.Pacer, &f.Table, &f.Contacts)
	f.replier = reply.New(&f.Self, &f.Port, &f.Pacer, f)
	f.router = New(Parts{
		Self: &f.Self, Port: &f.Port, Pacer: &f.Pacer, Table: &f.Table, Detector: &f.Detector, Contacts: &f.Contacts,
		Claims: &f.claims, Witness: &f.witness, Replier: &f.replier, Home: f, Crowds: f, Profile: []byte("profile"),
	})
	for _, side := range base.BothSides {
		f.claims.Extend(side, f.claims.Across(side))
	}
	for _, n := range f.Table.Neighbors {
		f.witness.Record(n, coretest.Relative(n.ID, [2]wire.Bound{wire.BoundAt(n.ID - 100), wire.BoundAt(n.ID + 100)}))
	}
	return f
}

func lookup(id skipplus.ID) wire.Query {
	return wire.Query{Lookup: true, Subject: id, Range: skipplus.Range{From: id, To: id}, Low: true, High: true}
}

func feeder(from, to skipplus.ID) wire.Query {
	return wire.Query{Way: wire.ByID, Subject: from, Range: skipplus.Range{From: from, To: to}, Low: true, High: true, Quota: 72}
}

// outcome is what has left the gateway.
type outcome struct {
	all     []repairtest.Sent[wire.Message]
	queries []repairtest.Sent[*wire.Query]
	reports []repairtest.Sent[*wire.Report]
}

func (f *fixture) take() outcome {
	all := f.Take()
	return outcome{all, repairtest.Only[*wire.Query](all), repairtest.Only[*wire.Report](all)}
}

func (f *fixture) ask(q wire.Query) outcome {
	q.To = coretest.Peer(own)
	f.Self.Now += f.Self.Round
	f.router.OnQuery(repairtest.From(origin), &q)
	return f.take()
}

func (f *fixture) mustPass(o outcome, to ...skipplus.ID) {
	f.t.Helper()
	if got := repairtest.Receivers(o.queries); !slices.Equal(got, to) {
		f.t.Fatalf("queries went to %d, want %d", got, to)
	}
}

func (f *fixture) mustReport(o outcome, fate wire.Fate, run ...skipplus.ID) *wire.Report {
	f.t.Helper()
	if len(o.reports) != 1 || o.reports[0].To != origin || o.reports[0].Message.Fate != fate ||
		!slices.EqualFunc(o.reports[0].Message.Run, run, func(p wire.Pointer, id skipplus.ID) bool { return p.ID == id }) {
		f.t.Fatalf("want one report of fate %d on %d, got %d: %+v", fate, run, len(o.reports), o.reports)
	}
	return o.reports[0].Message
}

func (f *fixture) condemn(id skipplus.ID) {
	n := f.Neighbor(id)
	f.witness.PresumedDead(n, repairtest.Peers(900))
	f.Table.Remove(n, overlay.Silent)
	f.witness.Removed(n, overlay.Silent)
	f.router.Gone(id)
}

func TestALookupGoesStraightToAKnownTargetWhichAnswersItself(t *testing.T) {
	f := newFixture(t, 400, 600)
	f.Show(600, 777)
	f.mustPass(f.ask(lookup(600)), 600)
	f.mustPass(f.ask(lookup(777)), 777)
	q := lookup(own)
	q.Trace = true
	if m := f.mustReport(f.ask(q), wire.Alive, own); string(m.Profile) != "profile" || !slices.Equal(m.Path, []skipplus.ID{own}) {
		t.Errorf("it reports %+v", m)
	}
}

func TestAQueryThatCouldLoopOrMisleadEndsHere(t *testing.T) {
	f := newFixture(t, 400, 600)
	stale, tired, referred, twice := lookup(own), lookup(600), lookup(9999), lookup(own)
	stale.To, tired.Hops, referred.Way, twice.Lossy = coretest.Peer(own+1), maxHops, wire.Referred, true
	f.ask(twice)
	f.router.OnQuery(repairtest.From(origin), &stale)
	for i, o := range []outcome{f.take(), f.ask(tired), f.ask(referred), f.ask(twice)} {
		if len(o.all) > 0 {
			t.Errorf("query %d led to %+v", i, o.all)
		}
	}
}

func TestAnUnknownIDGoesToBetterKinOrIsReportedUnknown(t *testing.T) {
	f, passed := newFixture(t, 400, 600), 0
	for id := skipplus.ID(1000); id < 1040; id++ {
		second := lookup(id)
		second.Copy = 1
		if o := f.ask(second); skipplus.Level(f.Self.Bits, f.Self.BitsOf(id)) == 0 {
			f.mustPass(o, 600)
			passed++
		} else {
			f.mustReport(o, wire.Unknown, id)
			collect := feeder(id, id+5)
			collect.Way, collect.Collect = wire.ByBits, true
			f.ask(collect)
		}
	}
	if passed == 0 || len(f.given) != 40-passed {
		t.Errorf("%d were passed on, and it is the home of %d", passed, len(f.given))
	}
}

func TestAFirstCopyKeepsToTheLineUnlessManyCome(t *testing.T) {
	f := newFixture(t, 400, 600)
	for i, want := range []wire.Way{wire.ByID, wire.ByBits, wire.ByBits} {
		id := skipplus.ID(1000 * (i + 1))
		for skipplus.Level(f.Self.Bits, f.Self.BitsOf(id)) > 0 {
			id++
		}
		if o := f.ask(lookup(id)); len(o.queries) != 1 || o.queries[0].Message.Way != want {
			t.Errorf("lookup %d went on as %+v", i, o.queries)
		}
	}
}

func TestADoubtedLookupWaitsAtAWitnessForTheVerdict(t *testing.T) {
	f, q := newFixture(t, 400, 600, 700), lookup(777)
	q.Doubt = true
	f.Show(600, 777)
	f.mustPass(f.ask(q), 600)
	q = lookup(700)
	f.Doubt(700)
	f.mustReport(f.ask(q), wire.Suspected, 700)
	f.condemn(700)
	if m := f.mustReport(f.take(), wire.Dead, 700); m.Right != wire.BoundAt(800) {
		t.Errorf("the verdict is %+v", m)
	}
	f.Self.Now += time.Minute
	o := f.ask(q)
	if f.mustPass(o, 700); !f.mustReport(o, wire.Dead, 700).Hoping {
		t.Error("an old verdict is given as final")
	}
}

func TestAnArrivalGetsTheOldClaimAndLeavesItAmended(t *testing.T) {
	f, q := newFixture(t, 400, 600, 700), lookup(750)
	q.Lookup, q.Canvass, q.Arrival, q.Subject = false, true, true, 700
	f.Doubt(700)
	f.ask(wire.Query{Canvass: true, Arrival: true, Subject: 700, Range: skipplus.Range{From: 850, To: 850}})
	if f.condemn(700); len(f.take().reports) > 0 {
		t.Error("a joiner got a verdict that it had not amended")
	}
	o := f.ask(q)
	m, told := f.mustReport(o, wire.Dead, 700), repairtest.Receivers(repairtest.Only[*wire.Arrived](o.all))
	if after, _ := f.witness.Verdict(700); m.Right != wire.BoundAt(800) || after.Right != wire.BoundAt(750) || !slices.Equal(told, []skipplus.ID{400, 600, 900}) {
		t.Errorf("it gave %+v, keeps %+v and told %d", m, after, told)
	}
}

func TestAFlankReportsOnAnAbsentIDAndAsksTheOther(t *testing.T) {
	f := newFixture(t, 400, 600, 700)
	o := f.ask(lookup(550))
	if f.mustPass(o, 600); f.mustReport(o, wire.Alive, own).Dark {
		t.Error("a whole gap is dark")
	}
	f.Doubt(600)
	o = f.ask(feeder(510, 520))
	if m := f.mustReport(o, wire.Alive, own); !m.Dark || !slices.Contains(m.Near, 600) {
		t.Errorf("beside a suspect it reports %+v", m)
	}
}

func TestARangeIsSharedOutWithNoGapOrOverlap(t *testing.T) {
	for _, from := range []skipplus.ID{455, own} {
		f := newFixture(t, repairtest.Span(305, 905, 10)...)
		o := f.ask(feeder(from, 800))
		f.mustReport(o, wire.Alive, own)
		for _, id := range repairtest.Span(from/10*10+5, 800, 10) {
			if parts := slices.DeleteFunc(slices.Clone(o.queries), func(s repairtest.Sent[*wire.Query]) bool { return !s.Message.Range.Contains(id) }); len(parts) != 1 {
				t.Errorf("from %d, %d queries are for %d", from, len(parts), id)
			}
		}
	}
}

func TestAWideRangeIsCutToItsQuota(t *testing.T) {
	f, q := newFixture(t, repairtest.Span(305, 905, 10)...), feeder(own, 900)
	q.Quota = 10
	o := f.ask(q)
	if !slices.ContainsFunc(o.queries, func(s repairtest.Sent[*wire.Query]) bool { return s.Message.Cut && s.Message.Range.To == 595 }) {
		t.Errorf("no query ends at the tenth: %d", repairtest.Receivers(o.queries))
	}
}

func TestARunIsContinuedOnlyOverAGapThatBothEndsClaim(t *testing.T) {
	f, q := newFixture(t, 400, 600), feeder(own, own)
	q.Way, q.Low, q.Run = wire.Along, false, repairtest.Peers(400)
	f.mustReport(f.ask(q), wire.Alive, 400, own)
	q.Run = repairtest.Peers(300)
	if o := f.ask(q); len(o.reports) != 2 || len(o.reports[0].Message.Run)+len(o.reports[1].Message.Run) != 2 {
		t.Errorf("it reports %+v", o.reports)
	}
}

func TestAMissingReceiptSendsAQueryAnotherWay(t *testing.T) {
	for _, receipt := range []bool{true, false} {
		f, q := newFixture(t, 400, 600), feeder(2000, 2100)
		f.Show(600, 1800, 1900)
		q.Careful, q.Receipt = true, 5
		o := f.ask(q)
		if f.mustPass(o, 1900); len(repairtest.Only[*wire.Receipt](o.all)) != 1 {
			t.Error("it gave no receipt")
		}
		want := []skipplus.ID{1800}
		if receipt {
			f.router.OnReceipt(&wire.Receipt{Number: o.queries[0].Message.Receipt})
			want = nil
		}
		f.Self.Now += time.Second
		f.router.Advance()
		f.mustPass(f.take(), want...)
	}
}

func TestTheCopiesOfALookupLeaveByDifferentHops(t *testing.T) {
	f, q := newFixture(t, repairtest.Span(305, 905, 100)...), lookup(5000)
	for q.Copy = range 4 {
		f.router.Launch(&q)
	}
	if hops := slices.Compact(repairtest.Receivers(f.take().queries)); len(hops) < 2 {
		t.Errorf("they all went to %d", hops)
	}
	q = lookup(own)
	f.router.Launch(&q)
	f.mustPass(f.take(), own)
}

func TestTablesAreCappedAndJunkDrains(t *testing.T) {
	f := newFixture(t, 400, 600, 700)
	f.Doubt(700)
	for nonce := range uint64(2 * parkedPerDatagram * base.DefaultBudget) {
		for _, q := range []wire.Query{lookup(700), feeder(100, 200)} {
			q.To, q.Nonce, q.Careful, q.Lossy = coretest.Peer(own), nonce, true, true
			f.router.OnQuery(repairtest.From(origin), &q)
			f.Pacer.Discard(pacer.Queries)
		}
	}
	r := &f.router
	if len(r.parked) != parkedPerDatagram*f.Self.Budget || len(r.receipts.awaited) != awaitedPerDatagram*f.Self.Budget || len(r.repeats) != repeatsKept {
		t.Errorf("%d are parked, %d await receipts and %d are remembered", len(r.parked), len(r.receipts.awaited), len(r.repeats))
	}
	r.parked, r.receipts.awaited = r.parked[:1], r.receipts.awaited[:1]
	coretest.MustScrambleAll(t, r, r.Scramble, map[string]string{"Router.known": "wiring", "Parts.Profile": "a setting"})
	for range 20 {
		f.Self.Now += longestWait
		r.Advance()
		f.Take()
	}
	if len(r.parked)+len(r.receipts.awaited) > 0 {
		t.Errorf("%d stay parked, and %d await receipts", len(r.parked), len(r.receipts.awaited))
	}
}
