package detector_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A round trip that is too long holds up the neighbor's verdict, and the next probe may be a minute away.
func TestAnEchoThatCannotBeTimedStillBoundsTheRoundTrip(t *testing.T) {
	const took = 200 * time.Millisecond
	r := repairtest.NewRig(1, 2)
	n := r.Neighbor(2)
	n.Echoed(r.Self.Now, 4*time.Second)
	var try wire.Sync
	r.Detector.Try(n, &try)
	r.Self.Now += took
	if r.Detector.Confirm(n, repairtest.From(2), &wire.Sync{Echo: try.Nonce, Lag: 2}); n.RoundTrip() > took {
		t.Errorf("the round trip is %v", n.RoundTrip())
	}
}
