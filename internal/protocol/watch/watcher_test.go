package watch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const moment = 200 * time.Millisecond

func TestNewsLeadsToJoinsRestartsAndDeaths(t *testing.T) {
	r := synced(t)
	r.start(10)
	r.news(5)
	r.expect(moment, "up 10.1")
	r.start(30)
	r.news(20)
	r.expect(time.Second, "up 30.2")
	r.stop(30)
	r.news(40)
	r.expect(moment, "down 30.2 silent")
	r.stop(20)
	surroundings := r.surroundings(10)
	surroundings.Sides[base.Right].Departed = wire.Departure{ID: 20, Boot: bootOf(20, 1)}
	r.tell(10, surroundings)
	r.expect(moment, "down 20.1 left")
}

func TestADownKeepsTheMarkOfItsSearchThoughTheCutHasHealed(t *testing.T) {
	r := synced(t)
	r.marked = true
	r.stop(30)
	r.news(40)
	r.expect(moment, "down 30.1 marked silent", "stale "+ReasonReach, "synced") // Only that list ends the cut in a ledger.
}

func TestFalseNewsChangesNothing(t *testing.T) {
	r := synced(t)
	for _, next := range []wire.Adjacent{
		{Vouched: true}, {Pointer: coretest.Peer(25)}, {Pointer: coretest.Peer(30), Doubted: true}, {Pointer: coretest.Peer(1)},
		{Pointer: wire.Pointer{ID: 30, Address: coretest.Peer(77).Address}}, {Pointer: coretest.Peer(40), Departed: wire.Departure{ID: 30, Boot: bootOf(30, 2)}},
	} {
		r.tell(20, wire.Surroundings{Sides: [2]wire.Adjacent{base.Right: next}})
		r.expect(10 * time.Second)
	}
	if len(r.watcher.members) != 5 {
		t.Errorf("the list has %d", len(r.watcher.members))
	}
}

func TestOnlyAFreshWordOrGoodbyeOfThisRunCounts(t *testing.T) {
	r := synced(t)
	old := r.sender(30)
	r.watcher.OnUpdate(&wire.Update{From: 30, Nonce: 64, Run: 9, At: old.Address})
	r.start(30)
	r.news(20)
	r.expect(moment, "up 30.2")
	r.watcher.OnGoodbye(goodbyeOf(old))
	r.expect(moment)
	r.watcher.OnGoodbye(goodbyeOf(r.sender(30)))
	r.stop(30)
	r.expect(moment, "down 30.2 left")
}

func TestSilenceIsDownOnlyOnASearchsWord(t *testing.T) {
	r := synced(t)
	delete(r.running, 30)
	r.expect(time.Minute, "suspect 30.1", "stale "+ReasonMute)
	if r.searches > 6 {
		t.Errorf("%d searches for a member that they find", r.searches)
	}
	r.running[30] = 1
	r.expect(2*time.Minute, "up 30.1", "synced")

	r.refusal, r.searches = search.ReasonRepairing, 0
	r.stop(20, 30, 40, 5, 200)
	r.expectInAnyOrder(4*time.Second, "stale "+string(search.ReasonRepairing), "suspect 20.1", "suspect 30.1", "suspect 40.1")
	r.expect(time.Minute)
	r.searches = 0
	if r.expect(time.Minute); r.searches > 3 {
		t.Errorf("%d searches in the second minute of refusals", r.searches)
	}
	r.refusal = ""
	r.expectInAnyOrder(3*time.Minute, "down 20.1 silent", "down 30.1 silent", "down 40.1 silent", "synced")
}

func TestAReturnEndsTheRestThatRefusalsHaveEarned(t *testing.T) {
	r := synced(t)
	r.refusal = search.ReasonRepairing
	r.watcher.list(feeder)
	r.expect(3*time.Minute, "stale "+string(search.ReasonRepairing))
	for searches := r.searches; r.searches == searches; {
		r.run(tick)
	}
	r.refusal = ""
	r.start(30)
	r.news(20)
	r.expect(3*time.Second, "up 30.2", "synced")
}

func TestLossSeldomMakesASuspect(t *testing.T) {
	for _, roundTrip := range [...]time.Duration{50 * time.Millisecond, 2 * time.Second} {
		r := synced(t)
		r.Pacer.Observe(roundTrip)
		r.lose = 0.1
		r.expect(time.Hour)
	}
}

func TestAnEmptyRangeIsPolledUnlessANeighborLooksAcrossIt(t *testing.T) {
	for flank, polled := range map[skipplus.ID]bool{200: true, ownID + 1: false} {
		r := newRig(t, flank)
		if err := r.watch(1, feeder); err != nil {
			t.Fatal(err)
		}
		r.expect(time.Second, "synced")
		r.watcher.add(coretest.Peer(flank), 0)
		r.expect(time.Minute)
		r.searches = 0
		if r.expect(5 * time.Minute); (r.searches > 0) != polled {
			t.Errorf("%d searches beside %d", r.searches, flank)
		}
	}
}

func TestADeathHasThoseSoughtThatOnlyTheDeadWouldHaveToldOf(t *testing.T) {
	r := newRig(t, 5, 20, 70, 80, 200)
	_ = r.watch(1, feeder)
	r.run(time.Second)
	r.events, r.watcher.sampleAt = nil, r.Self.Now+time.Minute // no sample is to find them
	r.run(3 * time.Second)
	r.stop(70, 80)
	r.tell(200, wire.Surroundings{Sides: [2]wire.Adjacent{{Pointer: coretest.Peer(80), Doubted: true}}})
	if r.run(4 * time.Second); !slices.Contains(r.events, "down 70.1 silent") {
		t.Errorf("got %q", r.events)
	}
}

func TestAWatcherThatCannotAskAsFastAsNewsComesIsStale(t *testing.T) {
	r := synced(t)
	r.start(30)
	r.news(20)
	for range 12 {
		r.watcher.limiter.opensAt = r.Self.Now + 2*time.Second
		r.run(time.Second)
	}
	r.expect(3*time.Second, "stale "+ReasonBehind, "up 30.2", "synced")
}

func TestAJoinerThatDoesNotAnswerLeavesTheListStale(t *testing.T) {
	r := synced(t)
	r.start(25)
	delete(r.running, 25)
	r.news(20)
	r.expect(20*time.Second, "stale "+ReasonMute)
	r.running[25] = 1
	r.expect(2*time.Minute, "up 25.1", "synced")
}

func TestAGapThatNobodyWouldTellOfIsSearched(t *testing.T) {
	r := synced(t)
	r.watcher.OnGoodbye(goodbyeOf(r.sender(5)))
	r.stop(5)
	r.start(12)
	r.frozen = map[skipplus.ID]wire.Surroundings{20: {Sides: [2]wire.Adjacent{{Pointer: coretest.Peer(15), Doubted: true}, r.surroundings(20).Sides[base.Right]}}}
	r.expect(20*time.Second, "up 12.1")
}

func TestAFailedSearchForAMemberThatHasAnsweredSinceIsForgotten(t *testing.T) {
	r := synced(t)
	r.refusal = search.ReasonRepairing
	delete(r.running, 30)
	r.expect(10*time.Second, "suspect 30.1", "stale "+string(search.ReasonRepairing))
	r.running[30] = 1
	r.expect(time.Minute, "up 30.1", "synced")
}

func TestAMemberThatIsNotYetAcknowledgedStaysUpWhileItAnswers(t *testing.T) {
	r := synced(t)
	r.listed = slices.DeleteFunc(r.listed, func(id skipplus.ID) bool { return id == 30 })
	r.news(20)
	r.expect(time.Minute)
}

func TestOwnOutageAndStallAreStale(t *testing.T) {
	r := synced(t)
	r.deaf = true
	r.expect(time.Minute, "stale "+ReasonDeaf)
	r.start(20)
	r.stop(40)
	r.deaf = false
	r.expect(time.Second, "up 20.2", "down 40.1 silent", "synced")
	r.watcher.Stalled()
	r.expect(time.Second, "stale "+ReasonStalled, "synced")
	r.Port.LearnAddress(coretest.Peer(ownID + 7).Address)
	if questions := len(r.run(time.Second)); questions < 4 {
		t.Errorf("only %d subscriptions were taken from the new address", questions)
	}
	r.expect(0, "stale "+ReasonMoved, "synced")
}

func TestIdleCostsAQuestionEveryTwoSeconds(t *testing.T) {
	r := synced(t)
	if questions := len(r.run(2 * time.Minute)); questions < 58 || questions > 63 || r.searches > 1 {
		t.Errorf("%d questions and %d searches", questions, r.searches)
	}
	r.watcher.Close(1)
	if sent := len(r.run(time.Minute)); sent > 0 || len(r.watcher.members) > 0 {
		t.Errorf("%d were sent after the watch had ended", sent)
	}
}

func TestWatchesShareOneList(t *testing.T) {
	r := synced(t)
	searches := r.searches
	_ = r.watch(2, skipplus.Only(30))
	if r.expect(moment, "up 30.1", "synced"); r.searches != searches {
		t.Error("it searched again")
	}
	r.watcher.Close(1)
	r.start(40)
	r.news(30)
	if r.expect(moment); len(r.watcher.members) != 3 {
		t.Errorf("the list has %d", len(r.watcher.members))
	}
}

func TestAWideRangeIsListedInPagesWithinThePace(t *testing.T) {
	r := newRig(t)
	for id := range skipplus.ID(1000) {
		r.start(1000 + 2*id)
	}
	_ = r.watch(1, skipplus.WholeLine)
	if questions := len(r.run(2 * time.Second)); questions > 340 || questions < 280 {
		t.Errorf("%d questions in 2 s", questions)
	}
	if r.run(6 * time.Second); len(r.events) != 1001 || r.events[1000] != "synced" {
		t.Fatalf("%d events", len(r.events))
	}
	r.events, r.searches = nil, 0
	dead := slices.Clone(r.listed[100:700])
	r.stop(dead...)
	r.news(r.listed[99])
	if r.run(time.Second); len(r.events) != len(dead)+2 || r.events[0] != "stale "+ReasonBehind || r.events[len(dead)+1] != "synced" || r.searches > 4 {
		t.Errorf("%d events after %d searches", len(r.events), r.searches)
	}
}

func TestANewWatchIsToldOfNobodyWhoHasNotAnsweredSince(t *testing.T) {
	r := synced(t)
	r.stop(30)
	_ = r.watch(2, skipplus.Only(30))
	r.expect(2*time.Second, "suspect 30.1", "down 30.1 silent", "synced") // only the last is the new watch's
}

func TestASecondWideWatchHoldsNoNarrowOneUp(t *testing.T) {
	r := newRig(t)
	for id := range skipplus.ID(1000) {
		r.start(1000 + id)
	}
	_ = r.watch(1, skipplus.WholeLine)
	r.run(10 * time.Second)
	_ = r.watch(2, skipplus.WholeLine)
	r.run(time.Second)
	_ = r.watch(3, skipplus.Only(1999))
	if r.run(moment); !r.watcher.clients[2].synced || r.watcher.clients[1].synced {
		t.Error("the narrow watch is not synced first")
	}
	if r.run(10 * time.Second); !r.watcher.clients[1].synced || slices.Contains(r.events, "stale "+ReasonBehind) {
		t.Error("the wide watches are not both synced throughout")
	}
}

func TestOneOfACrowdDoesNotVouchLongForARangeThatHasDiedWhole(t *testing.T) {
	r := newRig(t, 5, 20, 30, 40, 200)
	r.spread = wire.SpanOf(8 * time.Second)
	_ = r.watch(1, feeder)
	if r.run(12 * time.Second); !r.watcher.clients[0].synced {
		t.Fatalf("got %q", r.events)
	}
	r.stop(5, 20, 30, 40, 200)
	if r.run(overdueAfter + moment); r.watcher.clients[0].synced {
		t.Errorf("still synced after %q", r.events)
	}
}

func TestLimits(t *testing.T) {
	r := newRig(t, 20)
	r.full = true
	_ = r.watch(0, feeder)
	r.expect(time.Second, "up 20.1", "stale "+ReasonPopular)
	r.full = false
	r.expect(5*time.Second, "synced")
	for tag := range uint64(MaxWatches) {
		if err := r.watch(tag, feeder); errors.Is(err, ErrTooMany) != (tag == MaxWatches-1) {
			t.Fatalf("watch %d: %v", tag, err)
		}
	}
}

func TestTheWatcherRecoversFromAnyState(t *testing.T) {
	for seed := range uint64(100) {
		r := synced(t)
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.watcher)
		r.stop(30)
		r.start(25)
		r.run(20 * time.Second)
		var up []skipplus.ID
		for _, m := range r.watcher.members.within(feeder) {
			if m.settled() {
				up = append(up, m.ID)
			}
		}
		if !slices.Equal(up, []skipplus.ID{20, 25, 40}) || !r.watcher.clients[0].synced || slices.Contains(r.events, "down 20.1 silent") {
			t.Errorf("seed %d: %v are up after %q", seed, up, r.events)
		}
	}
}

func TestIDSetsAgreeWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, first := range []skipplus.ID{0, skipplus.MaxID - 31} {
		var s idSet
		var set [32]bool
		for range 1000 {
			a, b, add := random.IntN(32), random.IntN(32), random.IntN(2) == 0
			r := skipplus.Range{From: first + skipplus.ID(min(a, b)), To: first + skipplus.ID(max(a, b))}
			map[bool]func(skipplus.Range){true: s.add, false: s.remove}[add](r)
			runs := 0
			for i := range set {
				if set[i] = r.Contains(first+skipplus.ID(i)) && add || !r.Contains(first+skipplus.ID(i)) && set[i]; set[i] && (i == 0 || !set[i-1]) {
					runs++
				}
				if s.contains(first+skipplus.ID(i)) != set[i] {
					t.Fatalf("%v is not %v", s, set)
				}
			}
			if len(s) != runs {
				t.Fatalf("%v has not %d runs", s, runs)
			}
		}
	}
}
