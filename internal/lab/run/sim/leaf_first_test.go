package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Hosts name themselves to a leaf only once every member knows them, but list it at once.
func TestALeafOfNewHostsHoldsNoRequestUp(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{})
	f.must(f.warmUp(f.members))
	for i := range skipplus.ID(hostid.Sites) {
		f.start(f.addHost(hostid.Reserved.From + i))
	}
	f.RunFor(10 * time.Second)
	f.start(f.addLeaf())
	for _, call := range f.finish(f.schedule(30*time.Second, 2, f.members, *RangeCall(allLeaves))) {
		if call.Answer.Outcome != search.Complete {
			t.Fatalf("at %v its feeder gets %v (%s)", call.Began, call.Answer.Outcome, call.Answer.Reason)
		}
	}
}
