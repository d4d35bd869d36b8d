package watch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestAMemberIsMarkedRelayedJustWhileItNeedsARelay(t *testing.T) {
	f := newFleet(t, 4)
	views, blocked := f.watchFeeder(), f.feeder(2)[5]
	mustMark := func(want bool) {
		t.Helper()
		f.RunFor(40 * time.Second)
		for _, v := range views {
			if up := v.members[blocked.ID()]; up.Kind != watch.Up || up.Marks.Relayed != want || up.Marks.Translated {
				t.Fatalf("want the mark %t, got %+v", want, up)
			}
		}
	}
	mustMark(false)
	unblock := f.Block(f.feeder(2)[6:8], f.feeder(2)[5:6])
	mustMark(true)
	f.RunFor(5 * time.Minute) // until the block is no longer news
	unblock()
	mustMark(false)
}

// The history leaves a gap for a silence of 5 s. The watcher itself finds such a one only near its end.
func TestASuspicionOnPoorLinksSaysHowLongTheSilenceHasLasted(t *testing.T) {
	const cut, gapAfter = 9 * time.Second, 5 * time.Second
	f := newFleet(t, 1)
	f.Degrade(f.nodes, link.Profile{DelayMs: 175, Loss: 0.06})
	f.RunFor(2 * time.Minute)
	v := f.watch(f.nodes[0], feederRange(0))
	f.mustBeTrueIn(time.Minute, v)
	var shown []error
	for i := 2; i < 14; i++ {
		n := f.nodes[i]
		f.RunFor(time.Minute)
		v.events = nil
		heal := f.Partition(f.nodes[i : i+1])
		cutAt := f.Now()
		var since time.Duration
		has := func(kind watch.Kind) bool {
			at := slices.IndexFunc(v.events, func(e watch.Event) bool { return e.Gateway.ID == n.ID() && e.Kind == kind })
			if at >= 0 && since == 0 {
				since = f.Now() - v.events[at].Missed.Duration()
			}
			return at >= 0
		}
		f.RunUntil(cut, func() bool { return has(watch.Suspect) })
		f.RunFor(cutAt + cut - f.Now())
		heal()
		f.RunUntil(time.Minute, func() bool { return has(watch.Suspect) && has(watch.Up) })
		if since == 0 || cutAt+cut-since < gapAfter {
			shown = append(shown, fmt.Errorf("%v is no suspect from early enough: %+v", n.ID(), v.events))
		}
	}
	// The neighbors tell of the rest afterwards, which the recorder's tests demand.
	if len(shown) > 2 {
		t.Error(errors.Join(shown...))
	}
}
