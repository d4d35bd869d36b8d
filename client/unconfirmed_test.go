package client

import (
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

func TestALeafThatANewStreamOnlyAwaitsIsNotDownUntilThatLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := newSite(t, 1, 2, 3)
		v := watchThrough(t, only)
		v.expect(time.Second, listed)
		only.stop()
		v.expect(time.Minute, "stale, stale")
		only.Members, only.Unheard, only.Partitioned = []fernmoor.Peer{peer(1)}, []fernmoor.ID{2, 3}, true
		only.off.Store(false)
		v.expect(time.Minute, "synced marked")
		only.Changes <- only.Event(fernmoor.EventUp, peer(2))
		only.Changes <- fernmoor.Event{Kind: fernmoor.EventStale}
		only.Changes <- fernmoor.Event{Kind: fernmoor.EventSynced}
		v.expect(time.Second, "stale, down 3, synced")
	})
}
