package watch_test

import (
	"math"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAWatcherThatSawNoOutageLearnsTheCountOfOneThatDid(t *testing.T) {
	f := newFleet(t, 4)
	views, n := f.watchFeeder(), f.feeder(2)[5]
	run, told := views[0].members[n.ID()].Run, len(views[1].events)
	count := func(run, returns uint32) {
		f.feeder(2)[0].Drive(func(now base.Time, g *gateway.Gateway) { g.CountReturns(now, n.ID(), run, returns) })
		f.RunFor(15 * time.Second)
	}
	count(run, 2)
	count(run, 1)
	count(run+1, 7)
	if len(views[1].events) != told {
		t.Errorf("a count is no news to clients, but they got %+v", views[1].events[told:])
	}
	n.PowerCut()
	f.mustBeTrueIn(10*time.Second, views...)
	for _, v := range views {
		if last := v.events[len(v.events)-1]; last.Kind != watch.Down || last.Returns != 2 {
			t.Errorf("got %+v", last)
		}
	}
	n.Start()
	f.mustBeTrueIn(10*time.Second, views...)
	if up := views[1].members[n.ID()]; up.Returns != 0 {
		t.Errorf("the next run has %+v", up)
	}
}

func TestEveryCountOfReturnsHasALaterOne(t *testing.T) {
	for _, count := range []uint32{0, 1, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32} {
		next := watch.NextCount(count)
		if next == count || watch.LaterCount(count, next) != next || watch.LaterCount(next, count) != next {
			t.Errorf("%d is not later than %d", next, count)
		}
	}
}
