package veto_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A starved process keeps each word for seconds, and may then pass it on as if it were new.
func TestWordOfALaggardsListingDoesNotGoRoundForGood(t *testing.T) {
	lost := right[len(right)-1]
	for _, presumed := range []bool{false, true} {
		r := bereft(lost)
		hear := func() {
			r.hearHidden(wire.Hidden{DirectAgo: never, Presumed: presumed})
			r.ReviewHidden(oneLoss(lost))
		}
		if r.pass(time.Second, hear); !r.Shadows(lost) {
			t.Errorf("presumed: %v; the loss does not wait at all", presumed)
		}
		r.wait(safety.LongestLaggingWay)
		hear()
		if passed := len(repairtest.Only[*wire.Hidden](r.Take())) > 0; passed == presumed || r.Shadows(lost) == presumed {
			t.Errorf("presumed: %v; passed on: %v; the loss waits: %v", presumed, passed, r.Shadows(lost))
		}
	}
}

// Flanks allow only for a notable lag, so nothing else would keep a district that stutters behind a block from being denied.
func TestASlightLagIsNoExcuseForWordFromAcross(t *testing.T) {
	r, late := newRig(), right[0]
	r.forgetInViews(right[:3]...)
	r.Neighbor(late).Synced(r.Self.Now, &wire.Sync{Neighbor: true, Wanted: true, Joined: true, Lag: 1})
	r.wait(step)
	r.miss(late)
	r.lose(right[1])
	r.lose(right[2])
	r.pass(safety.Fade+time.Second, func() { r.hearOfAnswer(late) })
	if !r.Held(right[1]) {
		t.Error("the losses beside it are not held")
	}
}
