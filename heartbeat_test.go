package fernmoor

import (
	"testing"
	"time"
)

func TestAHeartbeatAfterAPauseReleasesNoHeldDown(t *testing.T) {
	const delay = 6 * time.Second
	wentAt := time.Unix(1, 0)
	for waited, want := range map[time.Duration]bool{HeartbeatEvery: true, 3 * HeartbeatEvery / 2: false} {
		released := false
		for event, err := range DownAfter(delay, func(yield func(Event, error) bool) {
			_ = yield(Event{Kind: EventDown, Steady: wentAt}, nil) && yield(*heartbeatAt(wentAt.Add(delay+time.Second/2), waited), nil)
		}) {
			released = released || err == nil && event.Kind == EventDown
		}
		if released != want {
			t.Errorf("after a wait of %s: released %t", waited, released)
		}
	}
}
