package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// A client with several agents waits for an isolated host, which may still reach leaves.
func TestAHostWithNoNeighborsSaysSoonWhatItReaches(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	host := f.site(0)[0]
	f.sever([]*Node{host}, slices.Concat(f.members, f.site(1), f.leaves[2:]))
	f.RunFor(time.Minute)
	for _, call := range []*Call{LookupCall(f.members[0].ID()), RangeCall(allMembers), LookupCall(f.leaves[3].ID())} {
		began := f.Now()
		call.Timeout = 20 * time.Second
		if answer := host.await(call); answer.Outcome != search.Retry || f.Now()-began > time.Second {
			t.Errorf("%+v: %v (%s) after %v", call.Range, answer.Outcome, answer.Reason, f.Now()-began)
		}
	}
	if answer := host.await(RangeCall(allLeaves)); answer.Outcome != search.Retry || len(answer.Members) != 2 {
		t.Errorf("its leaves: %v (%s) with %d", answer.Outcome, answer.Reason, len(answer.Members))
	}
}
