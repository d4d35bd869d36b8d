package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const longKeepalive = 15 * time.Minute

func (f *leafFleet) mustDeny(n *Node, marked bool) {
	f.t.Helper()
	answer := f.patiently(LookupCall(n.ID()))
	if answer.Outcome != search.NotFound || answer.Partitioned != marked {
		f.t.Fatalf("at %v, %v got %v (%s), marked %t", f.Now(), n.ID(), answer.Outcome, answer.Reason, answer.Partitioned)
	}
}

// slowDown restarts leaves with a long keep-alive.
func (f *leafFleet) slowDown(leaves []*Node) {
	for _, n := range leaves {
		n.MakeLeaf(LeafSettings{Keepalive: longKeepalive})
		f.start(n)
	}
	for _, n := range leaves {
		f.mustJoin(n)
	}
}

// scanEach looks for each leaf by itself, since the mark on one would hide the lack of it on another.
func (f *leafFleet) scanEach(leaves []*Node, period time.Duration) {
	f.t.Helper()
	calls := make([][]*Call, len(leaves))
	for i, n := range leaves {
		model := *RangeCall(skipplus.Only(n.ID()))
		model.MaxAge = time.Hour
		calls[i] = f.schedule(period, 1, f.members, model)
	}
	for i := range leaves {
		f.mustNeverDeny(leaves[i:i+1], f.finish(calls[i]))
	}
}

func TestNewHostsWaitOutEachLeafsOwnKeepalive(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	slow, quick := f.leaves[:28], f.leaves[28:]
	f.slowDown(slow)
	old := slices.Clone(f.hosts)
	for site := range skipplus.ID(hostid.Sites) {
		f.start(f.addHost(hostid.Reserved.From + hostid.Sites + site))
	}
	f.RunFor(time.Minute)
	cutPower(append(old, quick[0], slow[0]))
	for _, n := range old {
		f.retire(n)
	}
	f.RunFor(listensAfter)
	f.mustDeny(quick[0], false)
	f.scanEach(slow[1:], 2*time.Second)
}

func TestAWatchLosesItsMarkLeafByLeaf(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	f.slowDown(f.leaves[19:])
	log := f.watchAt(f.members[0], firstThreeLeaves)
	f.start(f.hosts...)
	f.leaves[0].PowerCut()
	f.RunFor(listensAfter)
	if last := log.words[len(log.words)-1]; last != "synced" || !slices.Contains(log.words, "synced marked") {
		t.Errorf("the watch was told %q", log.words)
	}
}

func TestALeafsEntryFollowsItsKeepaliveDown(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n := f.leaves[0]
	f.slowDown(f.leaves[:1])
	n.Stop()
	f.RunFor(time.Second)
	n.MakeLeaf(LeafSettings{Keepalive: keepalive})
	f.start(n)
	f.RunFor(time.Minute)
	cutPower(append(f.leaves[:1:1], f.hosts...))
	f.start(f.hosts...)
	f.RunFor(listensAfter)
	f.mustDeny(n, false)
}

func TestACarrierThatFailsBeforeASlowLeafIsDueAtNewHostsIsMarked(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 2})
	f.slowDown(f.leaves)
	f.start(f.hosts...)
	// The first speaks late in the hosts' wait, so its lease outlasts that.
	mend := f.sever(f.leaves[1:], f.hosts)
	defer mend()
	for f.hosts[0].HostStatus().Leases == 0 {
		f.RunFor(time.Second)
	}
	f.RunFor(4 * time.Minute)
	f.start(f.leaves[0])
	f.RunFor(5 * time.Second)
	f.sever(f.leaves[:1], f.hosts)
	f.scanEach(f.leaves[1:], longKeepalive)
}

func TestRetiredLeavesAreNotExpected(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	removed := f.leaves[:30]
	cutPower(removed)
	f.RunFor(listensAfter)
	f.mustDeny(removed[0], true)
	for _, n := range removed {
		f.retire(n)
	}
	for range 2 {
		f.RunFor(listensAfter)
		f.mustDeny(removed[0], false)
		f.start(f.hosts...)
	}
}

func TestAHostWhoseSocketOverflowsIsNotSure(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	host := f.hosts[0]
	host.current().Dropped(10_000)
	f.RunFor(time.Minute)
	if !host.HostStatus().Listening {
		t.Fatal("one burst has ended its listening")
	}
	for range 6 {
		host.current().Dropped(100)
		f.RunFor(time.Second)
	}
	if host.HostStatus().Listening {
		t.Error("it listens")
	}
}

// tapRun restarts a leaf, and returns what that run sends a host in a minute and at its stop.
func (f *leafFleet) tapRun(n, host *Node) (datagrams [][]byte) {
	n.OnSend = func(to netip.AddrPort, datagram []byte) {
		if to == host.Address() {
			datagrams = append(datagrams, slices.Clone(datagram))
		}
	}
	f.start(n)
	f.RunFor(time.Minute)
	n.Stop()
	f.RunFor(time.Second)
	n.OnSend = nil
	return datagrams
}

func (f *leafFleet) replay(host *Node, datagrams ...[]byte) {
	for _, datagram := range datagrams {
		host.Inject(netip.AddrPortFrom(f.leaves[1].Address().Addr(), 9), datagram)
	}
}

func TestAReplayedRunIsNoSignOfLife(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n, host := f.leaves[0], f.hosts[0]
	old := f.tapRun(n, host)
	f.tapRun(n, host)
	f.RunFor(time.Minute)
	f.replay(host, old[:len(old)-2]...) // less its goodbyes
	call := LookupCall(n.ID())
	call.MaxAge = 30 * time.Second
	if answer := f.patiently(call); answer.Outcome == search.Found {
		t.Errorf("the stopped leaf: %+v", answer)
	}
}

func TestReplayedRunsEndNoLease(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n, host := f.leaves[0], f.hosts[0]
	first, second := f.tapRun(n, host), f.tapRun(n, host)
	f.start(n)
	f.hosts[1].PowerCut()
	f.RunFor(time.Minute)
	f.replay(host, first[0], second[0], first[len(first)-1], second[len(second)-1])
	f.scanEach(f.leaves[:1], keepalive)
}

func TestAHostThatWakesDoesNotTakeADenialBack(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	f.hosts[0].Pause()
	// Its socket is to have room for the slow tries of these.
	mend := f.Block(slices.Concat(f.members, f.hosts, f.leaves[2:]), f.hosts[:1])
	f.RunFor(2 * keepalive)
	cutPower(f.leaves[:2])
	f.RunFor(leaseLasts)
	mend()
	f.hosts[0].Resume()
	f.RunFor(10 * time.Second)
	for _, n := range f.leaves[:2] {
		f.mustDeny(n, false)
	}
}

func TestAMemberThatSleptThroughTheFirstHostsDeniesNoLeaf(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	f.hasLeaves = false // so that Converge sees to it that ranges are served
	f.must(f.Converge(f.members))
	f.hasLeaves = true
	sleepers := f.members[6:10]
	for _, n := range sleepers {
		n.Pause()
	}
	mend := f.Partition(sleepers) // or their sockets would hold the news
	f.RunFor(10 * time.Second)
	f.start(slices.Concat(f.hosts, f.leaves)...)
	for _, n := range f.leaves {
		f.mustJoin(n)
	}
	mend()
	for _, n := range sleepers {
		n.Resume()
	}
	f.mustNeverDeny(f.leaves, f.finish(f.schedule(5*time.Second, 400, sleepers, *RangeCall(allLeaves))))
}

func TestASilentLeafsDownSaysWhenItStillRan(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	var ranAt []time.Duration
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{allLeaves}, Told: func(at time.Duration, e watch.Event) {
		if e.Kind == watch.Down {
			ranAt = append(ranAt, at-e.SilentFor)
		}
	}})
	f.RunFor(5 * time.Minute)
	diedAt := f.Now()
	cutPower(f.leaves[:4])
	f.RunFor(2 * leaseLasts)
	if len(ranAt) != 4 || slices.Max(ranAt) > diedAt || slices.Min(ranAt) < diedAt-leaseLasts {
		t.Errorf("they died at %v, and are said to have run at %v", diedAt, ranAt)
	}
}

func TestAGoodbyeIsNotMarkedForTheLeasesThatItCancels(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 20})
	n := f.leaves[0]
	n.Stop()
	f.RunFor(time.Second)
	mend := f.Block(f.hosts, f.leaves[:1]) // so that it tries all of them
	f.start(n)
	f.RunFor(4 * time.Second)
	mend()
	f.RunFor(4 * time.Second)
	n.LastGasp()
	f.RunFor(time.Second)
	f.mustDeny(n, false)
}

func TestNoSiteAnswersForALeaseThatTheOtherHasNotRenewed(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	cut := f.leaves[:8]
	f.Block(cut, f.site(1))
	f.RunFor(leaseLasts)
	for _, n := range cut {
		f.mustWarn(n, base.WarnHostMissing)
	}
}

func TestLeavesOfSitesThatAreCutApartPayNoMoreThanForTwoAnswers(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.sever(f.site(0), slices.Concat(f.site(1), f.members))
	if used := f.monthlyMB(f.leaves, 20*time.Minute); used > 16.8 {
		t.Errorf("a leaf used %.1f MB a month", used)
	}
}

func TestAGoodbyeSoonAfterACrashIsEnough(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n := f.leaves[0]
	for range 2 {
		f.start(n)
		f.RunFor(time.Second)
	}
	n.Stop()
	call := LookupCall(n.ID())
	call.Timeout = time.Second
	if answer := f.members[0].await(call); answer.Outcome != search.NotFound || answer.Partitioned {
		t.Errorf("within a second: %v (%s)", answer.Outcome, answer.Reason)
	}
}
