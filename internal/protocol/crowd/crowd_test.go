package crowd

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

const own, subject = 500, 600

var (
	hotID    = skipplus.Range{From: subject, To: subject}
	hotRange = skipplus.Range{From: subject, To: 650}
)

type fixture struct {
	*repairtest.Rig
	witness witness.Witness
	replier reply.Replier
	crowds  Crowds
	// routed are the queries that were given to the router, and collecting the searches begun.
	routed     []wire.Query
	collecting []func(*proof.Proof, []wire.Pointer)
	// origins counts those of the crowd so far.
	origins skipplus.ID
}

func newFixture(neighbors ...skipplus.ID) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, neighbors...)}
	f.witness = witness.New(&f.Self, &f.Pacer, &f.Table, &f.Contacts)
	f.replier = reply.New(&f.Self, &f.Port, &f.Pacer, f)
	f.crowds = New(Parts{Self: &f.Self, Port: &f.Port, Pacer: &f.Pacer, Table: &f.Table, Witness: &f.witness, Replier: &f.replier, Router: f, Searches: f})
	return f
}

func (*fixture) Awaits(uint64) bool              { return false }
func (*fixture) OnReport(*wire.Report)           {}
func (f *fixture) Handle(q *wire.Query, _ uint8) { f.routed = append(f.routed, *q) }

func (f *fixture) Forward(q *wire.Query, to wire.Pointer) bool {
	f.Handle(q, 0)
	f.routed[len(f.routed)-1].To = to
	return true
}

func (f *fixture) Collect(_ skipplus.Range, _ int, _ []skipplus.ID, _ base.Time, done func(*proof.Proof, []wire.Pointer)) bool {
	f.collecting = append(f.collecting, done)
	return true
}

func query(origin skipplus.ID, r skipplus.Range) *wire.Query {
	return &wire.Query{To: coretest.Peer(own), Origin: coretest.Peer(origin).Address, Nonce: uint64(origin), Range: r, Subject: r.From, Lookup: r.From == r.To, Weight: 1}
}

func (f *fixture) shield(teller skipplus.ID, topic skipplus.Range, edition uint8, life uint16) {
	f.crowds.OnShield(repairtest.From(teller), &wire.Shield{Subject: subject, Topic: topic, Deputize: teller == subject, Edition: edition, LifeMillis: life, PollMillis: 100})
}

// newDeputy returns a deputy for a topic, whose poll for origins 1 and 2 is under way. Origin 3 came after it.
func newDeputy(t *testing.T, topic skipplus.Range) (f *fixture, hear func(*wire.Report) []repairtest.Sent[*wire.Report]) {
	f = newFixture(400, subject)
	f.shield(subject, topic, 1, 10000)
	if told := repairtest.Receivers(f.Take()); !slices.Equal(told, []skipplus.ID{400}) {
		t.Fatalf("it passed the shield on to %d", told)
	}
	f.crowds.Intercept(query(1, topic), subject)
	f.crowds.OnDiverted(&wire.Query{Origin: coretest.Peer(2).Address, Nonce: 2, Range: topic, Shielded: subject, Weight: 1})
	f.crowds.Advance()
	if !f.crowds.Intercept(query(3, topic), subject) || len(f.routed) != 1 || f.routed[0].Weight != 2 || !f.crowds.Awaits(f.routed[0].Nonce) {
		t.Fatalf("it polls with %+v", f.routed)
	}
	return f, func(m *wire.Report) []repairtest.Sent[*wire.Report] {
		m.Nonce = f.routed[0].Nonce
		f.crowds.OnReport(m)
		return repairtest.Only[*wire.Report](f.Take())
	}
}

func mustReach(t *testing.T, reports []repairtest.Sent[*wire.Report], origins ...skipplus.ID) {
	t.Helper()
	if got := repairtest.Receivers(reports); !slices.Equal(got, origins) {
		t.Fatalf("reports went to %d, want %d", got, origins)
	}
}

func TestAPollServesOnlyThoseWhoCameBeforeIt(t *testing.T) {
	f, hear := newDeputy(t, hotID)
	mustReach(t, hear(coretest.Word(wire.Suspected, 0, 0, subject)), 1, 2)
	mustReach(t, hear(coretest.Word(wire.Suspected, 0, 0, subject)))
	mustReach(t, hear(coretest.Word(wire.Dead, 0, 0, subject)), 1, 2)
	f.Self.Now += time.Second
	if f.crowds.Advance(); len(f.routed) != 2 {
		t.Errorf("the latecomer got no poll of its own: %+v", f.routed)
	}
}

func TestARangeIsServedOnlyOnceItIsProved(t *testing.T) {
	_, hear := newDeputy(t, hotRange)
	mustReach(t, hear(coretest.Word(wire.Alive, own, 630, subject, 610)))
	reports := hear(coretest.Word(wire.Alive, 610, 0, 630, 700))
	mustReach(t, reports, 1, 2)
	var p proof.Proof
	p.Add(reports[0].Message)
	if part, _ := p.Proved(hotRange); part != hotRange || !slices.Equal(p.Members(part, 9), repairtest.Peers(subject, 610, 630)) {
		t.Errorf("an origin is told %+v", reports[0].Message)
	}
}

func TestWaitersAreTurnedAwayFromADarkRange(t *testing.T) {
	_, hear := newDeputy(t, hotRange)
	m := coretest.Word(wire.Alive, 0, 0, subject)
	m.Dark = true
	reports := hear(m)
	if mustReach(t, reports, 1, 2, 3); !reports[0].Message.Dark || reports[0].Message.Proved {
		t.Errorf("they are told %+v", reports[0].Message)
	}
}

func TestOthersSendTheirQueriesToADeputyWhileTheShieldHolds(t *testing.T) {
	f := newFixture(400, 550)
	f.Show(550, subject)
	f.shield(550, hotID, 2, 10000)
	if !f.crowds.Intercept(query(1, hotID), subject) || f.routed[0].To.ID != 550 || !f.routed[0].Diverted {
		t.Fatalf("it sent %+v", f.routed)
	}
	if f.crowds.Intercept(query(1, hotRange), subject) || f.crowds.Intercept(query(1, hotID), 400) {
		t.Error("it took a query that the shield is not for")
	}
	f.shield(550, hotID, 3, 0)
	if f.shield(550, hotID, 2, 10000); f.crowds.Intercept(query(1, hotID), subject) {
		t.Error("an older edition undid the withdrawal")
	}
}

func TestACrowdRaisesAShieldThatEndsWithIt(t *testing.T) {
	neighbors := repairtest.Span(105, 905, 50)
	for _, topic := range []skipplus.Range{{From: own, To: own}, {From: own + 1, To: own + 1}} {
		f := newFixture(neighbors...)
		if f.crowds.Ending(query(1, topic)); len(f.Take()) > 0 {
			t.Fatal("one query raised a shield")
		}
		for origin := range skipplus.ID(500) {
			f.crowds.Ending(query(origin+1, topic))
		}
		if told := repairtest.Receivers(f.Take()); !slices.Equal(told, neighbors) {
			t.Fatalf("a crowd for %d had it tell %d", topic, told)
		}
		f.crowds.Share(f.Neighbor(105))
		shields := repairtest.Only[*wire.Shield](f.Take())
		if len(shields) != 1 || !shields[0].Message.Deputize || shields[0].Message.Gap != (topic.From != own) {
			t.Fatalf("a new neighbor is sent %+v", shields)
		}
		for end := f.Self.Now + 2*shieldLife; f.Self.Now < end; f.Self.Now += f.Self.Round {
			f.crowds.Advance()
			shields = append(shields, repairtest.Only[*wire.Shield](f.Take())...)
		}
		if shields[len(shields)-1].Message.LifeMillis != 0 || len(f.crowds.shields) > 0 {
			t.Errorf("the shield for %d was not withdrawn", topic)
		}
	}
}

func TestAPopularRangeIsGatheredByItsFirstMember(t *testing.T) {
	f, topic, gathered := newFixture(400, subject), skipplus.Range{From: own, To: subject}, 0
	for origin := range skipplus.ID(200) {
		if f.crowds.Ranged(uint64(origin), 10); f.crowds.Ending(query(origin+1, topic)) {
			gathered++
		}
	}
	if f.crowds.Advance(); gathered < 100 || gathered == 200 || len(f.routed) != 1 {
		t.Errorf("%d were gathered, for %d polls", gathered, len(f.routed))
	}
}

func TestAHomeSearchesOnceForAllWhoCameBefore(t *testing.T) {
	f := newFixture(400, subject)
	collect := func(origin skipplus.ID) {
		q := query(origin, hotRange)
		q.Collect = true
		f.crowds.Collect(q)
		f.crowds.Advance()
	}
	collect(1)
	if collect(2); len(f.collecting) != 1 {
		t.Fatalf("it began %d searches", len(f.collecting))
	}
	var p proof.Proof
	p.Add(coretest.Word(wire.Dead, own, 700, subject))
	p.Add(coretest.Word(wire.Alive, subject, 0, 700))
	f.collecting[0](&p, repairtest.Peers(subject))
	reports := repairtest.Only[*wire.Report](f.Take())
	if mustReach(t, reports, 1); reports[0].Message.Span != hotRange || len(reports[0].Message.Silent) != 1 {
		t.Errorf("it reports %+v", reports[0].Message)
	}
}

func TestTablesAreCappedAndJunkDrains(t *testing.T) {
	f, _ := newDeputy(t, hotID)
	for id := range skipplus.ID(2 * waitersPerDatagram * base.DefaultBudget) {
		f.crowds.Intercept(query(id+10, hotID), subject)
		f.shield(400, skipplus.Range{From: id, To: id}, 1, 10000)
	}
	if c := &f.crowds; len(c.shields) != maxShields || len(c.shields[0].waiters) != waitersPerDatagram*f.Self.Budget {
		t.Errorf("it holds %d shields, and %d waiters under one", len(c.shields), len(c.shields[0].waiters))
	}
	f = newFixture(400, subject)
	coretest.MustScrambleAll(t, &f.crowds, f.crowds.Scramble, map[string]string{"Crowds.known": "wiring"})
	for range 200 {
		f.Self.Now += time.Second
		f.crowds.Advance()
		f.Take()
	}
	if len(f.crowds.shields) > 0 {
		t.Errorf("%d shields are left, the first %+v", len(f.crowds.shields), f.crowds.shields[0])
	}
}
