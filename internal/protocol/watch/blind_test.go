package watch_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/relook"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// So short a fade leaves a watch synced. A down that is due in it rests on one more lookup.
func TestALookupInAFadeFindsOneThatHasReturnedUnseen(t *testing.T) {
	f := newFleet(t, 4)
	watcher, member := f.nodes[0], f.feeder(2)[3]
	v := f.watch(watcher, feederRange(2))
	f.mustBeTrueIn(2*time.Second, v)
	member.Stop()
	f.RunFor(5 * time.Second)
	f.mustBeTrueIn(0, v)
	heal := f.Partition([]*sim.Node{watcher})
	member.Start()
	f.RunFor(time.Second)
	call := sim.LookupCall(member.ID())
	call.Timeout = relook.Patience
	watcher.Ask(0, call)
	f.RunFor(500 * time.Millisecond)
	heal()
	if f.Await(call); call.Answer.Outcome != search.Found {
		t.Errorf("got %+v", call.Answer)
	}
	f.mustBeTrueIn(5*time.Second, v)
}
