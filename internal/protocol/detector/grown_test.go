package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A far neighbor would keep the first figure for a whole sweep, and state too short an allowance meanwhile.
func TestAllAreToldOfARoundTripThatHasGrown(t *testing.T) {
	o := newObserver(t)
	o.Self.Joined, o.roundTrip = true, 1500*ms
	for range 4 {
		o.run(10 * time.Second)
		o.Detector.Audit()
	}
	o.run(5 * time.Second)
	stale, current := o.Table.Neighbors[0], o.Table.Neighbors[1]
	stale.ToldSlack = uint8(o.roundTrip / 2 / wire.SlackUnit)
	stale.Reschedule(o.Self.Now + base.SweepEvery/2)
	current.Reschedule(o.Self.Now + base.SweepEvery/2)
	since := o.Self.Now
	o.Detector.Audit()
	if o.run(10 * time.Second); stale.EchoedAt() < since || current.EchoedAt() > since {
		t.Errorf("after %v, the stale one was told at %v, and the other at %v", since, stale.EchoedAt(), current.EchoedAt())
	}
}
