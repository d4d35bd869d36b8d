package merge_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// hearOneWay has a site call the old fleet, which cannot answer. It returns the end of that block.
func (f *fleets) hearOneWay(site []*sim.Node) (unblock func()) {
	unblock = f.Block(f.old, site)
	site[0].PowerCut()
	site[0].Start(f.anyOf(f.old).Address())
	return unblock
}

func span(first, last *sim.Node) skipplus.Range {
	return skipplus.Range{From: first.ID(), To: last.ID()}
}

// lastWord follows a watch, and returns its last synced or stale.
func lastWord(n *sim.Node, ids skipplus.Range) *watch.Event {
	last := &watch.Event{Kind: watch.Stale}
	n.Watch(sim.Watch{Ranges: []skipplus.Range{ids}, Told: func(_ time.Duration, e watch.Event) {
		if e.Kind == watch.Synced || e.Kind == watch.Stale {
			*last = e
		}
	}})
	return last
}

func TestAFullLastPageBeforeAHeardSiteIsMarked(t *testing.T) {
	f := newFleets(t, 1, 20, 4, false)
	f.hearOneWay(f.young)
	f.RunFor(settled)
	for _, origin := range f.old {
		ids, marked := span(f.old[15], f.young[3]), false
		for more := true; more; {
			call := sim.RangeCall(ids)
			call.Limit, call.Timeout = 5, 10*time.Second
			origin.Ask(0, call)
			f.Await(call)
			more, ids.From, marked = call.Answer.More, call.Answer.Next, marked || call.Answer.Partitioned
		}
		if !marked {
			t.Fatalf("%v left the site out with no mark", origin.ID())
		}
	}
}

func TestAWatchIsMarkedWhileItLacksAHeardSite(t *testing.T) {
	for _, young := range []int{4, 36} {
		t.Run(fmt.Sprint(young), func(t *testing.T) {
			f := newFleets(t, 1, 40, young, false)
			both := span(f.old[30], f.young[3])
			early, elsewhere := lastWord(f.old[1], both), lastWord(f.old[1], span(f.old[0], f.old[9]))
			f.RunFor(5 * time.Second)
			unblock := f.hearOneWay(f.young)
			f.RunFor(settled)
			late := lastWord(f.old[2], both)
			mustBe := func(marked bool) {
				t.Helper()
				want := watch.Event{Kind: watch.Synced, Partitioned: marked, Apart: marked}
				if *early != want || *late != want || *elsewhere != (watch.Event{Kind: watch.Synced}) {
					t.Fatalf("at %v: the early watch says %+v, the late one %+v, and one elsewhere %+v", f.Now(), early, late, elsewhere)
				}
			}
			for range 60 {
				f.RunFor(2 * time.Second)
				mustBe(true)
			}
			unblock()
			f.RunFor(safety.NextCall)
			mustBe(false)
		})
	}
}

func TestAnyNumberOfHeardSitesIsMarked(t *testing.T) {
	for _, count := range []int{12, 90} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			f := newFleets(t, 1, 30, 2, false)
			var all []*sim.Node
			for i := range 2 * count {
				all = append(all, f.Add(f.young[1].ID()+skipplus.ID(i+1)*apart, sim.FieldLink))
			}
			for i := range count {
				site := all[2*i : 2*i+2]
				if err := f.Converge(site); err != nil {
					t.Fatal(err)
				}
				f.hearOneWay(site)
			}
			f.RunFor(settled)
			f.mustMark(true, f.ask(f.old, all, 0, 30*time.Second))
		})
	}
}

func TestAFailedMergeHoldsUpNoAnswerAtEachNewCall(t *testing.T) {
	f := newFleets(t, 1, 20, 4, false)
	f.hearOneWay(f.young)
	f.RunFor(settled)
	calls := f.ask(f.old, f.young, 0, safety.NextCall)
	f.mustMark(true, calls)
	f.mustAnswerAtOnce(calls)
}

func TestAGatewayThatJoinsBetweenTwoCallsMarksAHeardSite(t *testing.T) {
	f := newFleets(t, 1, 30, 4, false)
	f.Block(f.old, f.young)
	f.restart(f.young[0], f.old[3])
	f.RunFor(2 * safety.NextCall)
	for i, n := range f.old[10:20] {
		if i%2 == 0 {
			n.Stop()
			f.RunFor(time.Second)
		} else {
			n = f.Add(n.ID()+1, sim.FieldLink)
			f.Block([]*sim.Node{n}, f.young)
		}
		n.Start(f.old[3].Address())
		f.RunUntil(time.Minute, func() bool { return n.Status().Joined })
		if answer := n.Lookup(f.young[1].ID()); answer.Outcome != search.Retry && !answer.Partitioned {
			t.Fatalf("joiner %d answered %+v", i, answer)
		}
	}
	// A rollout must not keep the word alive.
	for _, n := range f.young {
		n.PowerCut()
	}
	for end := f.Now() + safety.NextCall; f.Now() < end; f.RunFor(4 * time.Second) {
		f.restart(f.anyOf(f.old[4:]), f.old[3])
	}
	f.RunFor(5 * time.Second)
	f.mustMark(false, f.ask(f.old, f.young, 0, time.Second))
}

// Its tie knocks less often than once in 90 s.
func TestALargeFleetThatIsHeardOneWayStaysMarkedBetweenItsCalls(t *testing.T) {
	f := newFleets(t, 1, 20, 700, false)
	f.hearOneWay(f.young)
	f.RunFor(settled)
	for turn := range 20 {
		if turn == 6 {
			f.restart(f.old[5], f.old[6])
		}
		f.RunFor(20 * time.Second)
		f.mustMark(true, f.ask(f.old, f.young, 0, time.Second))
	}
}
