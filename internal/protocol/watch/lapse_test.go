package watch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

func TestAChangeShowsInTimeThoughAllNewsOfItIsLost(t *testing.T) {
	r := newRig(t, 5, 200)
	for id := range skipplus.ID(60) {
		r.start(feeder.From + id)
	}
	_ = r.watch(1, feeder)
	r.run(10 * time.Second)
	r.stop(65)
	var wrong error
	if r.run(30 * time.Second); r.watcher.clients[0].synced && r.watcher.members.find(65) != nil {
		wrong = errors.New("a list is synced 30 s after one of its members died")
	}
	knownbug.Always(t, "k07-watch-synced-with-the-dead", wrong)
}
