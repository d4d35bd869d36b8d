package client

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

func TestAGoodbyeOfARunThatABrokenStreamHasMissedKeepsItsReason(t *testing.T) {
	for after, want := range map[time.Duration]string{time.Second / 2: "left", -time.Minute: "silent"} {
		synctest.Test(t, func(t *testing.T) {
			only := newSite(t, 1, 2)
			other := fernmoor.Dark{Reason: "left"}
			only.before = func(w http.ResponseWriter, r *http.Request) bool {
				return r.URL.Path == "/v1/watch/outage" && json.NewEncoder(w).Encode(fernmoor.Outage{Dark: []fernmoor.Dark{other}}) == nil
			}
			for event, err := range clientOf(t, only).Watch(t.Context(), fernmoor.Prefix(0, 0)) {
				switch {
				case err != nil, event.Kind == fernmoor.EventDown:
					if event.Reason != want || event.Time.Equal(other.Time) != (want == "left") {
						t.Errorf("another run left %s after the break: got %+v, %v", after, event, err)
					}
					return
				case event.Kind == fernmoor.EventUp:
					other.Gateway = event.Gateway
					other.Gateway.Boot++
				case event.Kind == fernmoor.EventSynced:
					other.Time = time.Now().Add(after)
					only.Changes <- fernmoor.Event{Kind: fernmoor.EventHeartbeat, Time: time.Now()}
					synctest.Wait()
					only.stop()
					only.Remove(other.Gateway.ID)
					wait(time.Second)
					only.off.Store(false)
				}
			}
			t.Error("the watch has ended")
		})
	}
}
