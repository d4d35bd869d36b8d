package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAWokenWatcherTakesNoOldGoodbye(t *testing.T) {
	f := newFleet(t, 4)
	watcher := f.nodes[0]
	v := f.watch(watcher, feederRange(2))
	for _, n := range f.feeder(2)[:6] {
		f.mustBeTrueIn(10*time.Second, v)
		f.RunFor(20 * time.Second)
		watcher.Pause()
		n.Stop()
		f.RunFor(time.Second)
		n.Start()
		f.RunFor(35 * time.Second)
		watcher.Resume()
	}
	if f.mustBeTrueIn(10*time.Second, v); v.count(watch.Down) > 0 {
		t.Errorf("%d running gateways went down", v.count(watch.Down))
	}
}

func TestAWatcherThatCannotSendIsStaleInTimeButNotInAFade(t *testing.T) {
	f := newFleet(t, 4)
	for i := range 8 {
		watcher := f.nodes[9*i:][:1]
		v := f.watch(watcher[0], feederRange(2))
		f.mustBeTrueIn(10*time.Second, v)
		f.RunFor(20*time.Second + time.Duration(i)*300*time.Millisecond)
		unblock := f.Block(watcher, f.nodes)
		f.RunFor(1500 * time.Millisecond)
		unblock()
		if f.RunFor(10 * time.Second); v.count(watch.Stale) > 0 {
			t.Fatalf("watcher %d went stale in a fade: %+v", i, v.events)
		}
		unblock = f.Block(watcher, f.nodes)
		if f.RunFor(4 * time.Second); v.synced || v.count(watch.Down) > 0 {
			t.Fatalf("watcher %d: synced %v, with %d down", i, v.synced, v.count(watch.Down))
		}
		unblock()
		f.mustBeTrueIn(20*time.Second, v)
	}
}

func TestAFeedersLastGaspsReachAllOfManyWatchers(t *testing.T) {
	for watchers, skew := range map[int]time.Duration{32: 6 * time.Millisecond, 128: 0} {
		t.Run(fmt.Sprint(watchers), func(t *testing.T) { newFleet(t, 12).loseFeedersPower(watchers, skew) })
	}
}

// loseFeedersPower warns each member a skew after the last, so that the later ones hear goodbyes first.
func (f *fleet) loseFeedersPower(watchers int, skew time.Duration) {
	var views []*view
	for _, n := range f.nodes[4*feederSize:][:watchers] {
		views = append(views, f.watch(n, feederRange(2)))
	}
	f.mustBeTrueIn(30*time.Second, views...)
	f.RunFor(20 * time.Second)
	for _, n := range f.feeder(2) {
		n.LastGasp()
		f.RunFor(skew)
	}
	f.mustBeTrueIn(30*time.Second, views...)
	for _, v := range views {
		if i := slices.IndexFunc(v.events, func(e watch.Event) bool { return e.Kind == watch.Down && e.Reason != watch.ReasonPower }); i >= 0 {
			f.t.Fatalf("got %+v", v.events[i])
		}
	}
}
