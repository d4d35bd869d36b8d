package watch

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// silence30 leaves searches to find member 30, and those beside it none the wiser.
func (r *rig) silence30() {
	r.frozen = map[skipplus.ID]wire.Surroundings{20: r.surroundings(20), 40: r.surroundings(40)}
	delete(r.running, 30)
}

// doubt30 has member 20 say that it gets no answer from 30.
func (r *rig) doubt30() {
	seen := r.surroundings(20)
	seen.Sides[base.Right].Doubted = true
	r.tell(20, seen)
}

func TestAMemberThatOnlyTheWatcherMissesForAMomentIsNoSuspect(t *testing.T) {
	r := synced(t)
	r.silence30()
	r.watcher.require(r.watcher.members.find(30))
	r.expect(3 * time.Second)
	r.running[30] = 1
	r.expect(time.Minute)

	r.silence30()
	r.doubt30()
	r.expect(1500*time.Millisecond, "suspect 30.1")
}

func TestABurstOnANarrowLinkMakesNoSuspect(t *testing.T) {
	r := synced(t)
	r.narrow = true
	r.expect(time.Minute)
	r.silence30()
	r.doubt30()
	r.expect(6 * time.Second)
	r.running[30] = 1
	r.news(20)
	r.expect(time.Minute)

	r.silence30()
	r.doubt30()
	r.expect(9*time.Second, "suspect 30.1")
}

func TestAListIsNotCalledSyncedWithAMemberThatDiedWhileItWasStale(t *testing.T) {
	r := synced(t)
	r.refusal = search.ReasonRepairing
	r.watcher.list(feeder)
	r.expect(20*time.Second, "stale "+string(search.ReasonRepairing))
	// Its neighbors have yet to notice, and searches have its last word.
	r.silence30()
	r.refusal, r.watcher.sampleAt = "", r.Self.Now+time.Minute
	r.run(tick)
	r.Self.Now += 5 * time.Second
	r.watcher.searches.endRest(r.Self.Now)
	if r.run(time.Second); slices.Contains(r.events, "synced") {
		t.Fatalf("got %q", r.events)
	}
	r.stop(30)
	if r.run(10 * time.Second); !slices.Equal(r.events[len(r.events)-2:], []string{"down 30.1 silent", "synced"}) {
		t.Errorf("got %q", r.events)
	}
}

func TestAMarkFromAnothersDenialLastsAsLongAsTheDenial(t *testing.T) {
	r, toldAt := newRig(t, 5, 20, 200), base.LongAgo
	searched := 0
	r.Partitioned = func() bool {
		if r.marked && r.searches > searched {
			toldAt, searched = r.Self.Now, r.searches
		}
		return r.Self.Now < toldAt+3*time.Second
	}
	r.marked = true
	_ = r.watch(1, feeder)
	r.run(10 * time.Second)
	if last := r.events[len(r.events)-1]; last != "synced marked" {
		t.Fatalf("got %q", r.events)
	}
	r.events = nil
	r.expect(2 * time.Minute)
	r.marked = false
	r.expect(20*time.Second, "stale "+ReasonReach, "synced")
}

func TestWordOfAVerdictEndsTheRestOfARangeThatWasRefused(t *testing.T) {
	r := synced(t)
	r.refusal = search.ReasonRepairing
	r.silence30()
	r.watcher.list(feeder)
	r.run(time.Minute)
	for searches := r.searches; r.searches == searches; {
		r.run(tick)
	}
	r.refusal, r.frozen, r.events = "", nil, nil
	r.stop(30)
	r.news(20)
	r.expect(time.Second, "down 30.1 silent", "synced")
}
