package watch_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/sim"
)

// A down that is held back is released when it is due, unless the watch is stale.
func TestAWatchInAFadeDoesNotVouchForTheAbsenceOfOneThatHasReturned(t *testing.T) {
	f := newFleet(t, 4)
	watcher, member := f.nodes[0], f.feeder(2)[3]
	v := f.watch(watcher, feederRange(2))
	f.mustBeTrueIn(2*time.Second, v)
	member.Stop()
	f.RunFor(5 * time.Second)
	f.mustBeTrueIn(0, v)
	f.Partition([]*sim.Node{watcher})
	member.Start()
	f.RunFor(1500 * time.Millisecond)
	var shown error
	if _, listed := v.members[member.ID()]; v.synced && !listed {
		shown = errors.New("the watch is synced without it")
	}
	knownbug.Always(t, "n-held-down-in-a-blind-spell", shown)
}
