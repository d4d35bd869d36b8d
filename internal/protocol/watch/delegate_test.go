package watch

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const usualCapacity = 7

func lettersOf[Message wire.Message](letters []letter) (picked []letter) {
	return slices.DeleteFunc(slices.Clone(letters), func(l letter) bool { _, ok := l.message.(Message); return !ok })
}

func TestCallersShowEveryChangeInWideAndPopularLists(t *testing.T) {
	for _, c := range []struct {
		members  int
		spread   time.Duration
		capacity uint8
	}{{60, 0, usualCapacity}, {60, 8 * time.Second, usualCapacity}, {2000, 0, 3}, {8000, 0, usualCapacity}} {
		r := watchCallers(t, c.members, c.spread, c.capacity)
		r.stop(1010)
		r.start(1031, 1050, 1072)
		r.run(30 * time.Second)
		for _, want := range []string{"up 1031.1", "up 1050.2", "up 1072.2"} {
			if !slices.Contains(r.events, want) {
				t.Errorf("%+v: %q is not among %q", c, want, r.events)
			}
		}
		if !slices.Contains(r.events, "down 1010.1 silent") && r.watcher.clients[0].synced {
			t.Errorf("%+v: it is synced with the dead after %q", c, r.events)
		}
	}
}

func TestAnIdleListCostsAQuestionAPage(t *testing.T) {
	const members, rounds = 1000, 4
	r := watchCallers(t, members, 0, usualCapacity)
	sent := lettersOf[*wire.RollCall](r.run(rounds * delegateAfter))
	if len(sent) == 0 || len(sent) > rounds*members/maxCallees || len(r.events) > 0 {
		t.Errorf("%d questions, and %q", len(sent), r.events)
	}
	if slices.ContainsFunc(sent, func(l letter) bool { return len(l.message.(*wire.RollCall).Callees) > 0 }) {
		t.Error("a list was sent again")
	}
}

func TestAnotherCallerStandsInForOneThatDeclinesOrHasDied(t *testing.T) {
	r := watchCallers(t, 4000, 0, usualCapacity)
	callerOf := func(i int) skipplus.ID { return idAt(lettersOf[*wire.RollCall](r.run(delegateAfter))[i].to) }
	r.declining = callerOf(0)
	dead := callerOf(10)
	r.stop(dead)
	r.run(time.Minute)
	if last := r.events[len(r.events)-1]; len(r.events) > 2 || last[:4] != "down" {
		t.Errorf("got %q", r.events)
	}
}

// A whole fleet's list counts toward an agent's 64 MiB.
func TestAMemberTakesLittleMemory(t *testing.T) {
	if size := reflect.TypeFor[member]().Size(); size > 224 {
		t.Errorf("it takes %d bytes", size)
	}
}

// rollOf asks the rig's caller about some gateways for another, and returns the answer and how many were called.
func (r *rig) rollOf(asker skipplus.ID, listed bool, sum uint32, ids ...skipplus.ID) (answer *wire.Roll, called int) {
	question := &wire.RollCall{Nonce: r.Self.Nonce(), Sum: sum}
	for _, id := range ids {
		question.Callees = append(question.Callees, coretest.Peer(id))
	}
	if question.Key = keyOf(question.Callees); !listed {
		question.Callees = nil
	}
	r.caller.OnRollCall(coretest.Peer(asker).Address, question)
	sent := r.run(sharedFor - time.Second)
	if answers := lettersOf[*wire.Roll](sent); len(answers) == 1 {
		return answers[0].message.(*wire.Roll), len(lettersOf[*wire.Subscribe](sent))
	}
	r.t.Fatalf("sent %v", sent)
	return nil, 0
}

func TestACallerSharesOnlyFreshAnswersAndSaysTheirAge(t *testing.T) {
	r := newRig(t, 20, 30, 40)
	if roll, _ := r.rollOf(7, false, 0, 20, 40, 50); roll.Outcome != wire.RollUnknown {
		t.Fatalf("got %+v", roll)
	}
	first, called := r.rollOf(7, true, 0, 20, 40, 50)
	if first.Outcome != wire.RollDiffers || first.Digests[0] == 0 || first.Digests[2] != 0 || called != 2+callTries {
		t.Fatalf("got %+v after %d calls", first, called)
	}
	r.start(30)
	if roll, called := r.rollOf(8, false, sumOf(first.Digests), 20, 40, 50); roll.Outcome != wire.RollAgrees || roll.Age.Duration() < sharedFor-time.Second || called > 0 {
		t.Errorf("got %+v after %d calls", roll, called)
	}
	if roll, _ := r.rollOf(8, false, sumOf(first.Digests), 20, 40, 50); roll.Outcome != wire.RollDiffers || roll.Age != 0 {
		t.Errorf("after a restart between two callees: %+v", roll)
	}
	if r.run(2 * keptFor); len(r.caller.rolls) > 0 {
		t.Error("the list is kept for good")
	}
}

func TestACallersQuestionsKeepItsOwnSubscriptions(t *testing.T) {
	r := synced(t)
	callees := []wire.Pointer{coretest.Peer(20), coretest.Peer(300)}
	r.caller.OnRollCall(coretest.Peer(7).Address, &wire.RollCall{Nonce: 1, Key: keyOf(callees), Callees: callees})
	questions := lettersOf[*wire.Subscribe](r.run(moment))
	for _, l := range questions {
		if lasts := l.message.(*wire.Subscribe).Seconds > 0; lasts != (idAt(l.to) != 300) {
			t.Errorf("%v is sent %+v", l.to, l.message)
		}
	}
	if len(questions) < len(callees) {
		t.Errorf("sent %v", questions)
	}
}

// Its watcher hears the callees' answers too, and so has no reason to call them.
func TestACallersOwnWatchShowsTheRestartOfACallee(t *testing.T) {
	r := watchCallers(t, 199, 0, usualCapacity)
	var ids []skipplus.ID
	for id := skipplus.ID(1000); id < 1400; id += 4 {
		ids = append(ids, id)
	}
	for round := range 4 {
		if round == 1 {
			r.start(1200)
		}
		r.rollOf(7, true, 0, ids[:50]...)
		r.rollOf(7, true, 0, ids[50:]...)
		r.run(2 * time.Second)
	}
	r.expect(6*time.Second, "up 1200.2")
}

func TestACallerKeepsToItsLimits(t *testing.T) {
	r, declined := newRig(t), 0
	for list := range skipplus.ID(2 * maxRolls) {
		question := &wire.RollCall{Nonce: 1}
		for i := range skipplus.ID(maxCallees) {
			question.Callees = append(question.Callees, coretest.Peer(1000+list*maxCallees+i))
		}
		question.Key = keyOf(question.Callees)
		r.caller.OnRollCall(coretest.Peer(7).Address, question)
	}
	sent := r.run(time.Second)
	for _, l := range lettersOf[*wire.Roll](sent) {
		if l.message.(*wire.Roll).Outcome == wire.RollDeclined {
			declined++
		}
	}
	if calls := len(lettersOf[*wire.Subscribe](sent)); len(r.caller.rolls) > maxRolls || declined < maxRolls || r.Pacer.Takes(callShare*calls) > time.Second+2*r.Self.Round {
		t.Errorf("%d lists, %d declined, %d calls in a second", len(r.caller.rolls), declined, calls)
	}
}
