package search

import (
	"net/netip"
	"reflect"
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

const own, target, timeout = 500, 2000, 3 * time.Second

var (
	word   = coretest.Word
	feeder = skipplus.Range{From: 2000, To: 2099}
)

type fixture struct {
	*repairtest.Rig
	t        *testing.T
	witness  witness.Witness
	replier  reply.Replier
	searches Searches
	sent     []wire.Query
	answers  []Answer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Rig: repairtest.NewRig(own, 400, 600), t: t}
	f.Pacer.Observe(90 * time.Millisecond)
	f.witness = witness.New(&f.Self, &f.Pacer, &f.Table, &f.Contacts)
	f.replier = reply.New(&f.Self, &f.Port, &f.Pacer, &f.searches)
	f.searches = New(Parts{
		Self: &f.Self, Port: &f.Port, Pacer: &f.Pacer, Table: &f.Table, Witness: &f.witness, Replier: &f.replier, Router: f,
		Answer: func(a Answer) { f.answers = append(f.answers, a) },
	})
	return f
}

func (f *fixture) Launch(q *wire.Query) { f.sent = append(f.sent, *q) }

func (f *fixture) Forward(q *wire.Query, to wire.Pointer) bool {
	f.Launch(q)
	f.sent[len(f.sent)-1].To = to
	return true
}

func (f *fixture) lookUp() { f.searches.Lookup(LookupRequest{ID: target, Timeout: timeout}) }

func (f *fixture) askRange(limit int) {
	f.searches.Range(RangeRequest{Range: feeder, Limit: limit, Timeout: timeout})
}

// run advances the searches only when they have asked for it.
func (f *fixture) run(period base.Time) {
	end := f.Self.Now + period
	for next := f.searches.Advance(); next <= end; next = f.searches.Advance() {
		f.Self.Now = next
	}
	f.Self.Now = end
}

// hear gives reports to the newest search.
func (f *fixture) hear(reports ...*wire.Report) {
	nonce := f.sent[len(f.sent)-1].Nonce
	for _, m := range reports {
		f.run(10 * time.Millisecond)
		f.searches.Heard()
		m.Nonce = nonce
		f.searches.OnReport(m)
	}
}

func (f *fixture) mustAnswer(want ...Answer) {
	f.t.Helper()
	same := func(a, b Answer) bool {
		return a.Outcome == b.Outcome && a.Reason == b.Reason && a.Gateway == b.Gateway && a.Next == b.Next &&
			slices.Equal(a.Members, b.Members) && slices.Equal(a.Silent, b.Silent)
	}
	if !slices.EqualFunc(f.answers, want, same) {
		f.t.Fatalf("it answers %+v, want %+v", f.answers, want)
	}
	f.answers = nil
}

func (f *fixture) mustHaveSent(what string, matches func(wire.Query) bool) {
	f.t.Helper()
	if !slices.ContainsFunc(f.sent, matches) {
		f.t.Fatalf("no %s among %+v", what, f.sent)
	}
}

func TestALookupIsFoundOnlyOnItsTargetsOwnWord(t *testing.T) {
	f := newFixture(t)
	f.lookUp()
	f.hear(word(wire.Alive, 0, 0, 1900, target, 2100))
	f.mustAnswer()
	f.hear(word(wire.Alive, 0, 0, target), word(wire.Alive, 0, 0, target))
	f.mustAnswer(Answer{Outcome: Found, Gateway: coretest.Peer(target)})
}

func TestNotFoundTakesAVerdictOrBothFlanks(t *testing.T) {
	f := newFixture(t)
	f.lookUp()
	f.hear(word(wire.Unknown, 0, 0, target), word(wire.Alive, 0, 2100, 1900))
	f.mustHaveSent("query along the line", func(q wire.Query) bool { return q.Way == wire.ByID })
	f.mustAnswer()
	f.hear(word(wire.Alive, 1900, 0, 2100))
	f.mustAnswer(Answer{Outcome: NotFound})
	f.lookUp()
	f.hear(word(wire.Suspected, 0, 0, target))
	f.mustAnswer()
	f.hear(word(wire.Dead, 0, 0, target))
	f.mustAnswer(Answer{Outcome: NotFound, Silent: repairtest.Peers(target)})
}

func TestAnOriginThatHasLongHeardNobodyDeniesNobody(t *testing.T) {
	f := newFixture(t)
	f.lookUp()
	f.hear(word(wire.Suspected, 0, 0, target))
	f.run(timeout / 2)
	own := word(wire.Dead, 0, 0, target)
	own.Nonce = f.sent[0].Nonce
	f.searches.OnReport(own)
	f.mustAnswer()
	f.hear(own)
	f.mustAnswer(Answer{Outcome: NotFound, Silent: repairtest.Peers(target)})
}

func TestAnOldVerdictLeavesItsSubjectTimeToAnswer(t *testing.T) {
	f, old := newFixture(t), word(wire.Dead, 0, 0, target)
	old.Hoping = true
	f.lookUp()
	f.hear(old, word(wire.Alive, 0, 0, target))
	f.mustAnswer(Answer{Outcome: Found, Gateway: coretest.Peer(target)})
	f.lookUp()
	f.hear(old)
	f.run(timeout / 2)
	f.mustAnswer(Answer{Outcome: NotFound, Silent: repairtest.Peers(target)})
}

func TestOnlyAMemberDeniesAndOnlyOnWordThatItHadAsOne(t *testing.T) {
	for reason, joins := range map[Reason]bool{ReasonNotJoined: false, ReasonTimeout: true} {
		f := newFixture(t)
		f.Self.Joined = false
		f.lookUp()
		f.hear(word(wire.Departed, 0, 0, target))
		f.Self.Joined = joins
		f.run(timeout)
		f.mustAnswer(Answer{Reason: reason})
	}
}

func TestTheBareIDInTheProofOfAnEmptyRangeIsNoFlank(t *testing.T) {
	var s search
	s.keepHints(&wire.Report{Proved: true, Fate: wire.Unknown, Run: []wire.Pointer{{ID: 7, Address: netip.MustParseAddrPort("0.0.0.0:0")}}})
	if flanks := s.flanks(); len(flanks) > 0 {
		t.Errorf("got %v", flanks)
	}
}

func TestARetryBehindAFirewallSaysSo(t *testing.T) {
	f := newFixture(t)
	f.Self.Warn(base.WarnRepliesOnly, netip.AddrPort{})
	f.lookUp()
	f.run(timeout)
	f.mustAnswer(Answer{Reason: ReasonFirewall})
}

func TestOneClientsTimeoutDoesNotSlowAnothersRequest(t *testing.T) {
	queries := func(f *fixture) []wire.Query {
		f.sent = nil
		f.lookUp()
		f.run(time.Second)
		for i := range f.sent {
			f.sent[i].Nonce = 0
		}
		return f.sent
	}
	fresh, used := newFixture(t), newFixture(t)
	used.lookUp()
	used.run(timeout)
	used.mustAnswer(Answer{Reason: ReasonTimeout})
	if want, got := queries(fresh), queries(used); len(want) < 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("after a timeout it sends\n%+v\nand otherwise\n%+v", got, want)
	}
}

func TestARangeWithAHoleIsMendedFromBesideItOrEndsInRetry(t *testing.T) {
	f := newFixture(t)
	f.askRange(100)
	f.hear(word(wire.Alive, 0, 2020, 1900, 2010), word(wire.Alive, 2020, 0, 2030, 2100))
	f.run(timeout)
	f.mustHaveSent("query for the hole", func(q wire.Query) bool {
		return q.Way == wire.Beside && q.Range == skipplus.Range{From: 2011, To: 2029}
	})
	f.mustHaveSent("canvass", func(q wire.Query) bool { return q.Canvass && q.Subject == 2020 })
	f.mustAnswer(Answer{Reason: ReasonRepairing, Members: repairtest.Peers(2010, 2030)})
}

func TestAMemberOnTheRosterIsCalledAndThenAskedOfItsWitnesses(t *testing.T) {
	f, first := newFixture(t), word(wire.Alive, 0, 2020, 1900, 2010)
	first.Roster = repairtest.Peers(2020, 2030, 2100)
	f.askRange(100)
	f.hear(first, word(wire.Alive, 2020, 0, 2030, 2100))
	f.run(2 * time.Second)
	f.mustHaveSent("call", func(q wire.Query) bool { return q.To.ID == 2020 })
	f.mustHaveSent("call by way of another", func(q wire.Query) bool { return q.Subject == 2020 && q.To.ID != 2020 && q.Detour && !q.Canvass })
	f.mustHaveSent("canvass", func(q wire.Query) bool { return q.Canvass && q.Subject == 2020 })
	f.hear(word(wire.Dead, 2010, 2030, 2020))
	f.mustAnswer(Answer{Outcome: Complete, Members: repairtest.Peers(2010, 2030), Silent: repairtest.Peers(2020)})
}

func TestARangeComesInWavesUpToItsLimit(t *testing.T) {
	f, wave := newFixture(t), word(wire.Alive, 0, 2030, 1900, 2010, 2020)
	wave.Cut = true
	f.askRange(3)
	f.hear(wave)
	f.mustHaveSent("next wave", func(q wire.Query) bool { return q.To.ID == 2020 && q.Range.From == 2021 })
	f.hear(word(wire.Alive, 2020, 2050, 2030, 2040))
	f.mustAnswer(Answer{Outcome: Complete, Members: repairtest.Peers(2010, 2020, 2030), Next: 2031})
}

func TestACrowdedDarkRangeIsLeftToItsHome(t *testing.T) {
	f, dark, proved := newFixture(t), word(wire.Unknown, 0, 0, target), word(wire.Alive, 0, 0, 1900, 2100)
	dark.Dark, dark.Crowded, proved.Proved, proved.Span = true, true, true, feeder
	f.askRange(100)
	f.hear(dark, proved)
	f.mustHaveSent("query to the home", func(q wire.Query) bool { return q.Collect })
	f.mustAnswer(Answer{Outcome: Complete})
}

func TestACollectionGivesItsProofToTheCallerAndNoAnswer(t *testing.T) {
	f := newFixture(t)
	var proofs []*proof.Proof
	for range 2 {
		f.searches.Collect(feeder, 100, []skipplus.ID{2020}, timeout, func(p *proof.Proof, _ []wire.Pointer) { proofs = append(proofs, p) })
	}
	f.hear(word(wire.Alive, 0, 0, 1900, 2100))
	f.run(timeout)
	if f.mustAnswer(); len(proofs) != 2 || proofs[0] == nil || proofs[1] != nil {
		t.Errorf("want a proof and then none, got %v", proofs)
	}
}

func TestRequestsAreCappedAndEachEndsOnce(t *testing.T) {
	f := newFixture(t)
	coretest.MustScrambleAll(t, &f.searches, f.searches.Scramble, map[string]string{"Searches.table": "the clients' requests", "Searches.stopped": "the driver's wish"})
	most := searchesPerDatagram * f.Self.Budget
	for range most + 1 {
		f.lookUp()
	}
	f.mustAnswer(Answer{Reason: ReasonBusy})
	f.searches.Stop()
	f.lookUp()
	f.mustAnswer(slices.Repeat([]Answer{{Reason: ReasonStopping}}, most+1)...)
}

func TestARetryCallsAtOnceWhomTheLastTryHadHeardOfAndTrustsNoneOfItsWords(t *testing.T) {
	f, first := newFixture(t), word(wire.Alive, 0, 2020, 1900, 2010)
	first.Roster = repairtest.Peers(2020, 2100)
	f.askRange(100)
	f.hear(first)
	f.run(timeout)
	f.mustAnswer(Answer{Reason: ReasonRepairing, Members: repairtest.Peers(2010)})
	f.sent = nil
	f.askRange(100)
	f.run(0)
	for _, id := range []skipplus.ID{1900, 2010, 2020, 2100} {
		f.mustHaveSent("call", func(q wire.Query) bool { return q.Way == wire.Along && q.To.ID == id })
	}
	f.hear(word(wire.Alive, 2010, 0, 2020, 2100))
	f.mustAnswer()
	f.hear(word(wire.Alive, 0, 2020, 1900, 2010))
	f.mustAnswer(Answer{Outcome: Complete, Members: repairtest.Peers(2010, 2020)})
}

func TestAnAdoptedRangeIsSearchedOnceAndItsOriginGetsTheFinishedList(t *testing.T) {
	const origin = 7
	f, q := newFixture(t), wire.Query{To: coretest.Peer(own), Origin: coretest.Peer(origin).Address, Nonce: 1, Range: feeder, Quota: 72}
	for range 2 {
		if !f.searches.Adopt(&q, reply.AskerOf(&q, q.Origin)) || len(f.sent) != 1 || f.sent[0].Weight < 2 {
			t.Fatalf("it sent %+v", f.sent)
		}
	}
	f.hear(word(wire.Alive, 0, 2020, 1900, 2010), word(wire.Alive, 2010, 0, 2020, 2100))
	var got proof.Proof
	for _, sent := range repairtest.Only[*wire.Report](f.Take()) {
		if sent.To == origin && sent.Message.Nonce == q.Nonce {
			got.Add(sent.Message)
		}
	}
	if part, _ := got.Proved(feeder); part != feeder || !slices.Equal(got.Members(feeder, 100), repairtest.Peers(2010, 2020)) {
		t.Errorf("the origin has %v of %v", got.Statements(), part)
	}
	f.mustAnswer()
	for adopted := 0; f.searches.Adopt(&q, reply.AskerOf(&q, q.Origin)); q.Nonce++ {
		if adopted++; adopted > maxErrands {
			t.Fatal("errands have no cap")
		}
	}
}

func TestARetryReturnsToItsHomeOnlyOnAQuickPath(t *testing.T) {
	for roundTrip, want := range map[base.Time]bool{90 * time.Millisecond: true, 700 * time.Millisecond: false} {
		f, dark := newFixture(t), word(wire.Unknown, 0, 0, target)
		dark.Dark, dark.Crowded = true, true
		for range 20 {
			f.Pacer.Observe(roundTrip)
		}
		f.askRange(100)
		f.hear(dark)
		f.run(timeout)
		f.sent = nil
		f.askRange(100)
		f.hear(dark)
		if got := slices.ContainsFunc(f.sent, func(q wire.Query) bool { return q.Collect }); got != want {
			t.Errorf("at a round trip of %v it asks its home: %v", roundTrip, got)
		}
	}
}
