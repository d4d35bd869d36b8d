package client

import (
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// The agent's link fades while gateway 1 returns, so its stream says so only long after the down was due.
func TestAHeldDownIsLookedUpOnceMore(t *testing.T) {
	const delay = 6 * time.Second
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2, 3)
		downs, events := map[fernmoor.ID]time.Time{}, 0
		go func() {
			for event, err := range fernmoor.DownAfter(delay, clientOf(t, only).Watch(t.Context(), fernmoor.Prefix(0, 0))) {
				if events++; err == nil && event.Kind == fernmoor.EventDown {
					downs[event.Gateway.ID] = time.Now()
				}
			}
		}()
		wait(time.Second)
		only.Remove(2)
		only.say("down 1", "down 2")
		began := time.Now()
		for second := range 30 {
			if only.beat(); second == 16 {
				only.say("up 1")
			}
			wait(time.Second)
		}
		if late := downs[2].Sub(began) - delay; len(downs) != 1 || late < 0 || late > time.Second/4 {
			t.Errorf("got %v after %v", downs, began)
		}
		if events > 45 {
			t.Errorf("%d events in 30 s", events)
		}
	})
}

func TestAnAgentThatVouchesForNothingIsNotAskedAboutAHeldDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := newWatchRun(t.Context(), clientOf(t, newSite(t, 1)), []fernmoor.Range{fernmoor.Prefix(0, 0)})
		for _, synced := range []bool{true, false} {
			run.roll.views[0].synced = synced
			if run.drain(func(fernmoor.Event) bool { return true }); run.finds(t.Context(), 1) != synced {
				t.Errorf("synced %t: found %t", synced, !synced)
			}
		}
	})
}
