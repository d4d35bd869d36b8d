package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// deniedUnmarked has an error for each of some leaves that a lookup denies with no mark.
func (f *leafFleet) deniedUnmarked(leaves []*Node) (shown []error) {
	for _, n := range leaves {
		if answer := f.patiently(LookupCall(n.ID())); answer.Outcome == search.NotFound && !answer.Partitioned {
			shown = append(shown, fmt.Errorf("%v is denied at %v", n.ID(), f.Now()))
		}
	}
	return shown
}

func TestOnlyALeafThatLosesASiteAfterTheOtherHasFailedIsDenied(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	before, after := f.leaves[:4], f.leaves[4:8]
	f.sever(before, f.site(0))
	f.RunFor(leaseLasts)
	cutPower(f.site(1))
	f.sever(after, f.site(0))
	f.RunFor(leaseLasts)
	shown := f.deniedUnmarked(slices.Concat(before, after))
	knownbug.AtMost(t, "n-leaf-reaches-only-a-lost-site", knownbug.Rate{Most: len(after), Of: 8}, shown)
}

func TestASiteWithANewDiskStillKnowsWhichLeavesHadLostIt(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	lost, host := f.leaves[:8], f.site(0)[0]
	f.sever(lost, f.site(0))
	f.RunFor(leaseLasts)
	cutPower(append(f.leaves[8:9:9], f.hosts...))
	host.SetDisk(nil)
	f.start(host)
	f.RunFor(listensAfter)
	f.must(errors.Join(f.deniedUnmarked(lost)...))
	f.mustDeny(f.leaves[8], false)
}

// Each leaf that returns to a site has been reported to all its hosts as having lost it.
func TestASiteIsSureOfLeavesThatCameBackJustBeforeTheOtherFailed(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
	cutPower(f.site(0))
	f.RunFor(2 * leaseLasts)
	f.leaves[0].PowerCut()
	f.RunFor(leaseLasts)
	f.start(f.site(0)...)
	f.RunFor(10 * time.Second)
	cutPower(f.site(1))
	f.RunFor(listensAfter)
	cutPower(f.leaves[1:8])
	f.RunFor(leaseLasts)
	for _, n := range f.leaves[:8] {
		f.mustDeny(n, false)
	}
}

func TestALeafThatIsLongDeadIsDeniedAsAHostFails(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.leaves[0].PowerCut()
	f.RunFor(2 * leaseLasts)
	cutPower(f.site(0))
	call := LookupCall(f.leaves[0].ID())
	call.Timeout = 3 * time.Second
	if answer := f.members[0].await(call); answer.Outcome != search.NotFound {
		t.Errorf("it gets %v", answer.Outcome)
	}
	f.mustDeny(f.leaves[0], false)
}

func TestACarriersLossGetsLeavesDeniedOnlyUntilHalfAreLost(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	var shown []error
	for batch := range slices.Chunk(f.leaves, 7) {
		f.sever(batch, f.hosts)
		f.RunFor(leaseLasts)
		shown = append(shown, f.deniedUnmarked(batch)...)
	}
	knownbug.AtMost(t, "n-carrier-loses-some-leaves", knownbug.Rate{Most: 14, Of: len(f.leaves)}, shown)
}

func TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsRestart(t *testing.T) {
	for name, authority := range map[string]*issuer.Authority{"key": nil, "certificates": issuer.New("fleet")} {
		t.Run(name, func(t *testing.T) {
			f := unstartedLeafFleetUnder(t, authority, leafShape{hostsPerSite: 1, leaves: 12})
			f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
			f.slowDown(f.leaves[:6])
			for _, n := range f.leaves {
				n.nat.timeout = 2 * longKeepalive
			}
			f.start(f.hosts...)
			f.RunFor(30 * time.Second)
			f.mustList(allLeaves, false, f.leaves)
		})
	}
}

func TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsLoseTheirDisks(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	f.slowDown(f.leaves[:6])
	for _, n := range f.leaves {
		n.nat.timeout = 2 * longKeepalive
	}
	cutPower(f.hosts)
	for _, host := range f.hosts {
		host.SetDisk(nil)
	}
	f.start(f.hosts...)
	f.RunFor(30 * time.Second)
	var shown error
	if answer := f.patiently(RangeCall(allLeaves)); len(answer.Members) < len(f.leaves) {
		shown = fmt.Errorf("%d of %d are found", len(answer.Members), len(f.leaves))
	}
	knownbug.Always(t, "n-slow-leaf-after-its-hosts-restart", shown)
}

func TestALeafWithALongKeepaliveIsWokenThoughItsCarrierWasOutAsItsHostsRestarted(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	f.slowDown(f.leaves[:6])
	for _, n := range f.leaves {
		n.nat.timeout = 2 * longKeepalive
	}
	mend := f.sever(f.leaves, f.hosts)
	f.start(f.hosts...)
	f.RunFor(40 * time.Second)
	mend()
	f.RunFor(30 * time.Second)
	f.mustList(allLeaves, false, f.leaves)
}
