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
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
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

// The disks have hung since before the leaf joined, so each comes back with the list as it was then.
func TestALeafThatNoDiskListsIsDeniedAfterABlackoutUntilItSpeaks(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	before, all := f.members[0].LeafList(), slices.Concat(f.members, f.hosts)
	n := f.addLeaf()
	f.slowDown([]*Node{n})
	f.RunFor(2 * natForgets)
	cutPower(all)
	for _, each := range all {
		each.disk.leaves = leafDisk{list: before}
	}
	f.start(all...)
	f.RunFor(time.Minute)
	knownbug.Always(t, "s-leaf-that-no-disk-lists", errors.Join(f.deniedUnmarked([]*Node{n})...))
	f.RunFor(longKeepalive)
	f.must(errors.Join(f.deniedUnmarked([]*Node{n})...))
}

// newSleepyFleet has six leaves with a long keep-alive, whose NAT does not forget them.
func newSleepyFleet(t *testing.T, authority *issuer.Authority, hostsPerSite int) *leafFleet {
	t.Helper()
	f := unstartedLeafFleetUnder(t, authority, leafShape{hostsPerSite: hostsPerSite, leaves: 12})
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	f.slowDown(f.leaves[:6])
	for _, n := range f.leaves {
		n.nat.timeout = 2 * longKeepalive
	}
	f.RunFor(time.Minute)
	return f
}

func (f *leafFleet) wipe(nodes []*Node) {
	cutPower(nodes)
	for _, n := range nodes {
		n.SetDisk(nil)
	}
	f.start(nodes...)
}

func TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsRestart(t *testing.T) {
	restarts := map[string]func(*leafFleet){
		"and the members":   func(f *leafFleet) { f.start(slices.Concat(f.members, f.hosts)...) },
		"with no disks":     func(f *leafFleet) { f.wipe(f.hosts) },
		"and again at once": func(f *leafFleet) { f.wipe(f.hosts); f.RunFor(4 * time.Second); f.wipe(f.hosts) },
		"just after it does": func(f *leafFleet) {
			for _, n := range f.leaves {
				n.ResetNAT()
			}
			f.start(f.leaves...)
			f.RunFor(time.Second / 4)
			f.wipe(f.hosts)
		},
		"just after it moves": func(f *leafFleet) {
			n := f.leaves[0]
			n.ResetNAT()
			sent := n.Meter().Datagrams
			f.RunUntil(longKeepalive, func() bool { return n.Meter().Datagrams > sent })
			f.RunFor(time.Second / 4)
			f.wipe(f.hosts)
		},
		"after the members": func(f *leafFleet) {
			f.start(f.members...)
			f.RunFor(20 * time.Second)
			f.wipe(f.hosts)
		},
	}
	for kind, authority := range map[string]func() *issuer.Authority{
		"key": func() *issuer.Authority { return nil }, "certificates": func() *issuer.Authority { return issuer.New("fleet") },
	} {
		for name, restart := range restarts {
			t.Run(kind+", "+name, func(t *testing.T) {
				f := newSleepyFleet(t, authority(), 2)
				restart(f)
				f.RunFor(30 * time.Second)
				f.mustList(allLeaves, false, f.leaves)
			})
		}
	}
}

func TestALeafWithALongKeepaliveCanBeCalledSoonAfterItsHostsLoseTheirDisksInABlackout(t *testing.T) {
	f := newSleepyFleet(t, nil, 1)
	f.start(f.members...)
	f.wipe(f.hosts)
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

// The crashed run may be a twin, unless the next has come from its address.
func TestOnlyAGoodbyeFromANewAddressWaitsForTheLeaseOfACrashedRun(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	crashed, moved := f.leaves[:8], f.leaves[:4]
	for _, n := range moved {
		n.ResetNAT()
	}
	f.start(crashed...)
	f.RunFor(2 * time.Second)
	var calls []*Call
	for _, n := range crashed {
		n.Stop()
		call := LookupCall(n.ID())
		call.Timeout = time.Second
		f.members[0].Ask(f.Now(), call)
		calls = append(calls, call)
	}
	var shown []error
	for _, call := range f.finish(calls) {
		if call.Answer.Outcome != search.NotFound {
			shown = append(shown, fmt.Errorf("%v gets %v", call.Range.From, call.Answer.Outcome))
		}
	}
	knownbug.AtMost(t, "n-goodbye-after-a-crash-and-a-move", knownbug.Rate{Most: len(moved), Of: len(crashed)}, shown)
	f.RunFor(leaseLasts - 3*time.Second)
	for _, n := range crashed {
		f.mustDeny(n, false)
	}
}

func TestAGoodbyeThatWaitsForAFailedHostIsNotDatedLate(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	f.start(f.hosts...) // so that no site is sure
	f.RunFor(leaseLasts)
	var ranAt []time.Duration
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{allLeaves}, Told: func(at time.Duration, e watch.Event) {
		if e.Kind == watch.Down {
			ranAt = append(ranAt, at-e.SilentFor)
		}
	}})
	f.RunFor(10 * time.Second)
	cutPower(f.site(0))
	leftAt := f.Now()
	f.leaves[0].LastGasp()
	f.RunFor(8 * time.Second)
	if len(ranAt) != 1 || ranAt[0] > leftAt {
		t.Errorf("it left at %v, and is said to have run at %v", leftAt, ranAt)
	}
}
