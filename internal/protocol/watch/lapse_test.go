package watch

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestNewWatchesStarveNoOldOne(t *testing.T) {
	r, high := newRig(t, 900, 1010, 1020, 1200), skipplus.Range{From: 1000, To: 1099}
	for id := range skipplus.ID(60) {
		r.start(feeder.From + id)
	}
	_ = r.watch(1, high)
	r.expect(time.Second, "up 1010.1", "up 1020.1", "synced")
	glance := func(period time.Duration) {
		for range period / (5 * tick) {
			r.watcher.Close(2)
			_ = r.watcher.Open(Request{Tag: 2, Ranges: []skipplus.Range{feeder}, Emit: func(Event) {}})
			r.run(5 * tick)
		}
	}
	_ = r.watcher.Open(Request{Tag: 3, Ranges: []skipplus.Range{feeder}, Emit: func(Event) {}})
	glance(15 * time.Second)
	r.expect(0)
	r.stop(900, 1010, 1020, 1200)
	if glance(8 * time.Second); len(r.watcher.members.within(high)) > 0 {
		t.Errorf("the dead are still listed after %q", r.events)
	}
}

func TestARangeThatKeepsFailingIsSoonTriedAgainAndHoldsNoOtherUp(t *testing.T) {
	r, other := newRig(t, 5, 20, 200, 1010), skipplus.Range{From: 1000, To: 1099}
	r.refusal = search.ReasonRepairing
	_ = r.watch(1, feeder)
	r.run(5 * time.Minute)
	r.refusal, r.events = "", nil
	r.expect(usualRest*5/4+time.Second, "up 20.1", "synced")

	_ = r.watch(2, other)
	r.run(time.Second)
	r.watcher.searches.failures = maxDoublings
	r.watcher.listLater(feeder, ReasonBehind)
	r.searched = nil
	r.watcher.list(other)
	if r.run(moment); !slices.Equal(r.searched, []string{"1000-1099"}) {
		t.Errorf("searched %q", r.searched)
	}
}

func TestNewsThatWasLostWhileARangeWasOutOfReachShowsWhenItIsBack(t *testing.T) {
	r := newRig(t, 5, 200)
	for id := range skipplus.ID(60) {
		r.start(feeder.From + id)
	}
	_ = r.watch(1, feeder)
	r.run(10 * time.Second)
	r.lose = 1
	r.run(20 * time.Second)
	r.start(65)
	r.lose = 0
	if r.run(8 * time.Second); !r.watcher.clients[0].synced || !slices.Contains(r.events, "up 65.2") {
		t.Errorf("got %q", r.events[60:])
	}
}

// watchMany returns a rig that has long been watching so many members of the release before, with even ids from 1000 up.
func watchMany(t *testing.T, members int, spread time.Duration) *rig {
	t.Helper()
	return watchCallers(t, members, spread, 0)
}

// watchCallers is watchMany for members that offer to call others.
func watchCallers(t *testing.T, members int, spread time.Duration, capacity uint8) *rig {
	t.Helper()
	r := newRig(t, 5, 60000)
	r.spread, r.capacity = wire.SpanOf(spread), capacity
	for id := range skipplus.ID(members) {
		r.running[1000+2*id], r.listed = 1, append(r.listed, 1000+2*id)
	}
	slices.Sort(r.listed)
	_ = r.watch(1, skipplus.Range{From: 1000, To: 50000})
	if r.run(time.Minute); r.events[len(r.events)-1] != "synced" || len(r.events) != members+1 {
		t.Fatalf("%d events, the last %q", len(r.events), r.events[len(r.events)-1])
	}
	r.events = nil
	return r
}

// watchTooMany returns a rig whose budget has no roll call for its 2,000 members.
func watchTooMany(t *testing.T) *rig {
	t.Helper()
	r := watchMany(t, 2000, 0)
	r.Self.Budget = 20
	if r.expect(5 * time.Second); r.watcher.pieces[0].direct {
		t.Fatal("it has a roll call")
	}
	return r
}

func TestAChangeShowsInTimeThoughAllNewsOfItIsLost(t *testing.T) {
	for _, members := range []int{60, 1000, 2000, 3000} {
		for _, spread := range []time.Duration{0, 3 * time.Second} {
			r := watchMany(t, members, spread)
			r.stop(1010)
			r.start(1031, 1050, 1072)
			r.run(30 * time.Second)
			for _, want := range []string{"down 1010.1 silent", "up 1031.1", "up 1050.2", "up 1072.2"} {
				if !slices.Contains(r.events, want) {
					t.Errorf("%d members, spread %v: %q is not among %q", members, spread, want, r.events)
				}
			}
		}
	}
}

func TestARollCallAsksAboutEverySecondMember(t *testing.T) {
	const members, calls = 200, 10
	r := watchMany(t, members, 0)
	if questions := len(r.run(calls * callAfter)); questions > calls*members*2/3 || len(r.events) > 0 {
		t.Errorf("%d questions, and %q", questions, r.events)
	}
}

func TestAFeederHasItsRollCallBesideAWatchThatIsTooWideForOne(t *testing.T) {
	for _, r := range []*rig{watchMany(t, 2000, 0), watchTooMany(t), watchMany(t, 4000, 0)} {
		_ = r.watch(2, skipplus.Range{From: 1000, To: 1099})
		r.run(5 * time.Second)
		r.stop(1010)
		if r.run(30 * time.Second); !slices.Contains(r.events, "down 1010.1 silent") {
			t.Errorf("got %q", r.events)
		}
	}
}

func TestAWideWatchShowsAChangeThoughAllNewsOfItIsLost(t *testing.T) {
	for _, r := range []*rig{watchTooMany(t), watchMany(t, 4000, 0)} {
		r.stop(4000)
		r.start(2001)
		r.expectInAnyOrder(30*time.Second, "down 4000.1 silent", "up 2001.1")
	}
	r := watchMany(t, 2000, 0) // its roll call misses the dead one first
	r.stop(4000)
	r.start(2001)
	r.expectInAnyOrder(30*time.Second, "down 4000.1 silent", "suspect 4000.1", "up 2001.1")
}

func TestAWideWatchShowsARestartThoughAllNewsOfItIsLost(t *testing.T) {
	r := watchMany(t, 2000, 0)
	r.start(4000)
	r.expect(30*time.Second, "up 4000.2")
}

func TestAWatchThatIsTooWideForARollCallShowsARestartThoughAllNewsOfItIsLost(t *testing.T) {
	r := watchTooMany(t)
	r.start(4000)
	r.expect(30*time.Second, "up 4000.2")
}

func TestAWatchThatEndsLeavesNoSearchBehind(t *testing.T) {
	r := synced(t)
	var ids []skipplus.Range
	for id := range skipplus.ID(200) {
		ids = append(ids, skipplus.Only(1000+2*id))
	}
	_ = r.watch(2, ids...)
	r.Self.Now += tick
	if r.watcher.Advance(); len(r.asked) == 0 {
		t.Fatal("no search has begun")
	}
	r.watcher.Close(2)
	r.searched = nil
	if r.run(time.Second); len(r.searched) > 0 {
		t.Errorf("searched %q", r.searched)
	}
}

func TestAGoodbyeOfNoRunDownsNobodyAfterJunk(t *testing.T) {
	r := synced(t)
	r.watcher.passedAt = r.Self.Now + time.Hour
	r.watcher.Audit()
	r.watcher.OnGoodbye(&wire.Goodbye{ID: 30})
	r.expect(time.Second, "stale "+ReasonMute, "synced")
}
