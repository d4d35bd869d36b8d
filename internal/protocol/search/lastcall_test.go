package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func silentReport(finding wire.Finding, id skipplus.ID) wire.Report {
	return wire.Report{Finding: finding, Range: skipplus.Only(id), Silent: []wire.Pointer{coretest.Peer(id)}}
}

func TestAnOriginThatReachesAGatewayTakesNoDenialOfIt(t *testing.T) {
	id := stranger()
	for answers, want := range map[bool]search.Outcome{true: search.Found, false: search.NotFound} {
		a := lookingUp(t, id)
		a.hear(600, silentReport(wire.Result, id))
		a.searches.Advance()
		if called := repairtest.Receivers(repairtest.Only[*wire.Query](a.Take())); !slices.Contains(called, id) || len(a.answers) > 0 {
			t.Fatalf("it called %d, and answered %+v", called, a.answers)
		}
		if answers {
			a.hear(id, wordOf(id, skipplus.Only(id)))
		}
		if a.f.run(time.Second); len(a.answers) != 1 || a.answers[0].Outcome != want {
			t.Errorf("got %+v, want %v", a.answers, want)
		}
	}
}

func TestALastCallDuringTheTrialAddsNoWait(t *testing.T) {
	id := stranger()
	a := lookingUp(t, id)
	a.hear(600, silentReport(wire.Pending, id))
	a.f.run(time.Second)
	a.hear(600, silentReport(wire.Result, id))
	if a.searches.Advance(); len(a.answers) != 1 || a.answers[0].Outcome != search.NotFound {
		t.Errorf("the verdict gave %+v", a.answers)
	}
}

func TestAFullLinkCallsAgainBeforeItDenies(t *testing.T) {
	id := stranger()
	a := lookingUp(t, id)
	a.Pacer.NoteFlood()
	a.Tenure.Vetoes.Review(pacer.ReservedRepair)
	a.hear(600, silentReport(wire.Result, id))
	a.f.mustWait(askerID, time.Second/2)
	if a.f.run(2 * time.Second); len(a.answers) != 1 || a.answers[0].Outcome != search.NotFound {
		t.Errorf("with room on its link it got %+v", a.answers)
	}
}

// A junk query draws a word with a junk ticket, which repeats the address in that query.
func TestAWordThatNobodyAskedForProvesOnlyItsSource(t *testing.T) {
	id := stranger()
	a := lookingUp(t, id)
	a.hear(600, wire.Report{Finding: wire.Pending, Range: skipplus.Only(id), Silent: repairtest.Peers(id)})
	a.searches.Advance()
	word := wordOf(id, skipplus.Only(id))
	word.Ticket.Search, word.Living[0].Address = a.ticket.Search+1, coretest.Peer(id+1).Address
	a.receive(id, &word)
	a.hearDenied(id)
	a.f.run(timeout)
	if len(a.answers) != 1 || !slices.Equal(a.answers[0].Silent, repairtest.Peers(id)) {
		t.Errorf("got %+v", a.answers)
	}
}

// Each attempt may be given other addresses, and a slow origin has no time to hear of them and to call them in one.
func TestARetryRestsOnTheLastCallsOfTheAttemptBefore(t *testing.T) {
	first := stranger()
	second := first + 10
	ids := skipplus.Range{From: first, To: second}
	for _, calledBefore := range []bool{true, false} {
		a := listing(t, ids, 10)
		if a.f.run(timeout - 2*hop); calledBefore {
			a.hear(600, silentReport(wire.Pending, first))
		}
		a.f.run(time.Second)
		a.f.list(askerID, ids, 10)
		a.ticket = repairtest.Only[*wire.Query](a.Take())[0].Message.Ticket
		a.hear(600, silentReport(wire.Pending, second))
		a.searches.Advance()
		if calls := slices.Contains(repairtest.Receivers(repairtest.Only[*wire.Query](a.Take())), second); calls == calledBefore {
			t.Errorf("the attempt before made a last call: %v, and so did the retry: %v", calledBefore, calls)
		}
	}
}

func TestASlowOriginsRetryMakesTheCallThatIsOwedAtOnce(t *testing.T) {
	id := stranger()
	a := lookingUp(t, id)
	a.Pacer.Observe(time.Second)
	a.f.run(timeout - 3*hop)
	a.hear(600, silentReport(wire.Pending, id))
	a.f.run(3 * time.Second)
	a.Pacer.NoteFlood()
	a.Tenure.Vetoes.Review(pacer.ReservedRepair)
	a.Take()
	a.f.lookup(askerID, id)
	lastCall := func(q repairtest.Sent[*wire.Query]) bool { return q.To == id && q.Message.Twice }
	if asked := repairtest.Only[*wire.Query](a.Take()); !slices.ContainsFunc(asked, lastCall) {
		t.Errorf("it asked only %d", repairtest.Receivers(asked))
	}
}
