package crowd

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var (
	wholeGap = skipplus.Range{From: own + 1, To: subject - 1}
	absentID = skipplus.Range{From: 550, To: 550}
)

// crowdFor has a crowd ask for a range, and returns the reports that its last member gets at once.
func (f *fixture) crowdFor(r skipplus.Range, taken func(*wire.Query) bool) []repairtest.Sent[*wire.Report] {
	for range 15 {
		f.origins++
		f.Take()
		taken(query(1000+f.origins, r))
	}
	f.crowds.Advance()
	f.Self.Now += f.Self.Round / 5
	f.replier.Advance()
	return repairtest.Only[*wire.Report](f.Take())
}

// answerPoll answers the first poll, a round trip after it.
func (f *fixture) answerPoll(t *testing.T, reports ...*wire.Report) {
	t.Helper()
	if len(f.routed) != 1 || !f.routed[0].Lookup || f.routed[0].Way != wire.ByID {
		t.Fatalf("it polls with %+v", f.routed)
	}
	f.Self.Now += 100 * time.Millisecond
	for _, m := range reports {
		m.Nonce = f.routed[0].Nonce
		f.crowds.OnReport(m)
	}
}

// lastDenial keeps the crowd up with no more polls answered, and returns how long after the first one it was last answered.
func (f *fixture) lastDenial(t *testing.T, began time.Duration, taken func(*wire.Query) bool) (last time.Duration) {
	t.Helper()
	for f.Self.Now < began+2*time.Second {
		f.origins++
		taken(query(1000+f.origins, absentID))
		f.crowds.Advance()
		for _, sent := range repairtest.Only[*wire.Report](f.Take()) {
			m := sent.Message
			if !m.Proved {
				continue
			}
			if last = f.Self.Now - began; m.Span != wholeGap || m.Fate != wire.Unknown || len(m.Run) != 2 || f.Self.Now+time.Duration(m.Due)*wire.PaceUnit > began+leaseLife {
				t.Fatalf("an origin is told %+v", m)
			}
		}
		f.Self.Now += 10 * time.Millisecond
	}
	return last
}

func TestALeaseEndsBeforeAJoinCould(t *testing.T) {
	f := newFixture(400, subject)
	began := f.Self.Now
	if len(f.crowdFor(absentID, f.crowds.Ending)) > 0 {
		t.Fatal("it answered with no lease")
	}
	f.answerPoll(t, coretest.Word(wire.Alive, 400, subject, own), coretest.Word(wire.Alive, own, 700, subject))
	if f.crowds.Ending(query(1, skipplus.Range{From: 550, To: subject})) {
		t.Error("the lease answered for a range with a member")
	}
	if last := f.lastDenial(t, began, f.crowds.Ending); last < claims.LeastJoin/2 || last >= claims.LeastJoin {
		t.Errorf("the last answer came %v after the poll", last)
	}
	if len(f.routed) < 5 || len(f.routed) > 12 {
		t.Errorf("it tried %d renewals in 2 s", len(f.routed))
	}
}

func TestALeaseIsPassedOnOnlyWithWhatIsLeftOfIt(t *testing.T) {
	for _, left := range []uint8{0, 10} {
		f := newFixture(400, 520)
		began := f.Self.Now
		f.crowdFor(absentID, f.crowds.Unheard)
		f.answerPoll(t, &wire.Report{Fate: wire.Unknown, Run: repairtest.Peers(own, subject), Proved: true, Span: wholeGap, Due: left})
		if last := f.lastDenial(t, began, f.crowds.Unheard); (last > 0) != (left > 0) || last > time.Duration(left)*wire.PaceUnit {
			t.Errorf("with %d units left, the last answer came %v after the poll", left, last)
		}
	}
}

func TestOnlyTheLivingGiveALease(t *testing.T) {
	for _, far := range []*wire.Report{
		coretest.Word(wire.Dead, own, 700, subject), coretest.Word(wire.Suspected, own, 700, subject), coretest.Word(wire.Alive, 580, 700, subject),
	} {
		f := newFixture(400, subject)
		began := f.Self.Now
		f.crowdFor(absentID, f.crowds.Ending)
		f.answerPoll(t, far, coretest.Word(wire.Alive, 400, subject, own))
		if f.lastDenial(t, began, f.crowds.Ending) > 0 {
			t.Errorf("it took a lease on %+v", far)
		}
	}
}

func TestOnlyManyCanvassesOfOneGatewayAreACrowd(t *testing.T) {
	f := newFixture(400, subject)
	asks := func(origin, about skipplus.ID) bool {
		q := query(origin, skipplus.Range{From: subject, To: 900})
		q.Canvass, q.Subject = true, about
		return f.crowds.Crowded(q)
	}
	for i := range skipplus.ID(100) {
		if asks(i+1, 700+i) || asks(200, subject) {
			t.Fatal("scattered questions, or one origin's, were taken for a crowd")
		}
	}
	crowded := false
	for i := range skipplus.ID(crowdOfCanvasses) {
		crowded = asks(300+i, subject)
	}
	if !crowded {
		t.Error("a crowd went unnoticed")
	}
}

func TestACrowdWaitsAtTheFlankUntilItsGapIsClaimed(t *testing.T) {
	f := newFixture(400, subject)
	f.crowdFor(absentID, f.crowds.Ending)
	dark := coretest.Word(wire.Alive, 400, 0, own)
	dark.Dark = true
	f.answerPoll(t, dark)
	if !f.crowds.Ending(query(1, absentID)) || !f.crowds.Ending(query(2, skipplus.Range{From: 560, To: 570})) {
		t.Fatal("it did not keep them")
	}
	f.crowds.Advance()
	f.crowds.Advance()
	told := repairtest.Only[*wire.Report](f.Take())
	if mustReach(t, told, 1, 2); !told[0].Message.Dark || told[0].Message.Proved {
		t.Fatalf("they are told %+v", told[0].Message)
	}
	f.routed, f.Self.Now = nil, f.Self.Now+darkFor
	f.crowds.Advance()
	f.answerPoll(t, coretest.Word(wire.Alive, 400, subject, own), coretest.Word(wire.Alive, own, 700, subject))
	told = repairtest.Only[*wire.Report](f.Take())
	if mustReach(t, told, 1, 2); told[1].Message.Span != wholeGap {
		t.Errorf("they are told %+v", told[1].Message)
	}
}

func TestTheBestKinSearchesForTheCrowdOfAnIDThatItHasNotHeardOf(t *testing.T) {
	f := newFixture(400, 520)
	if f.crowds.Unheard(query(1, absentID)) {
		t.Fatal("one lookup was taken for a crowd")
	}
	f.crowdFor(absentID, f.crowds.Unheard)
	told := f.crowdFor(absentID, f.crowds.Unheard)
	if len(told) == 0 || !told[0].Message.Crowded || told[0].Message.Due == 0 || len(f.collecting) != 1 || f.routed[0].Weight != 1 {
		t.Fatalf("it tells %+v, polls with %+v and begins %d searches", told, f.routed, len(f.collecting))
	}
	var p proof.Proof
	p.Add(coretest.Word(wire.Dead, 0, 0, absentID.From))
	f.collecting[0](&p, nil)
	if told = repairtest.Only[*wire.Report](f.Take()); len(told) == 0 || !told[0].Message.Proved || told[0].Message.Span != absentID || told[0].Message.Due != 0 {
		t.Errorf("it then tells %+v", told)
	}
}
