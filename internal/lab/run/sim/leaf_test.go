package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestALeafIsFoundWithItsProfileAndWithAnAddressOnlyIfThatWorks(t *testing.T) {
	advertised := netip.MustParseAddrPort("172.16.0.9:502")
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 3})
	hidden, onAPN, advertising := f.leaves[0], f.leaves[1], f.leaves[2]
	hidden.Config.Profile, onAPN.nat, advertising.Config.Advertise = []byte("recloser 7"), nil, advertised
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))

	for n, want := range map[*Node]netip.AddrPort{hidden: {}, onAPN: onAPN.Address(), advertising: advertised} {
		for _, origin := range []*Node{f.members[0], f.hosts[0], onAPN} {
			answer := origin.Lookup(n.ID())
			found := answer.Outcome == search.Found && answer.Gateway == wire.Pointer{ID: n.ID(), Address: want}
			if !found || string(answer.Profile) != string(n.Config.Profile) || len(answer.Leaves) != 1 {
				t.Errorf("%v looked up %v: %+v", origin.ID(), n.ID(), answer)
			}
		}
	}
}

func TestPagesOfMembersAndLeavesTogetherMissNobody(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 90})
	for i, n := range f.leaves[:40] {
		n.Config.ID = skipplus.ID(1 + i*idSpacing/3) // among the members
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	cutPower(f.leaves[5:15])
	f.RunFor(leaseLasts)

	var want []skipplus.ID
	for _, n := range slices.Concat(f.members, f.hosts, f.leaves[:5], f.leaves[15:]) {
		want = append(want, n.ID())
	}
	slices.Sort(want)
	for _, origin := range []*Node{f.members[0], f.leaves[0]} {
		for _, limit := range []int{1, 7, 256} {
			var got []skipplus.ID
			for rest, more := skipplus.WholeLine, true; more; {
				answer := origin.await(&Call{IsRange: true, Range: rest, Limit: limit, Timeout: 10 * time.Second})
				if answer.Outcome != search.Complete || len(answer.Members) > limit {
					t.Fatalf("a page of %d from %v: %+v", limit, rest.From, answer)
				}
				for _, p := range answer.Members {
					got = append(got, p.ID)
				}
				rest.From, more = answer.Next, answer.More
			}
			if !slices.Equal(got, want) {
				t.Errorf("pages of %d at %v have %v, want %v", limit, origin.ID(), got, want)
			}
		}
	}
}

func TestIdleLeavesKeepToTheirData(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 40, equip: func(n *Node) { n.link.Profile.Loss = 0.01 }})
	if used := f.monthlyMB(f.leaves, 20*time.Minute); used > 13.5 || used < 12 {
		t.Errorf("a leaf used %.1f MB a month", used)
	}
}

func TestADeadLeafIsUnconfirmedUntilItsLeaseLapsesAndThenDenied(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 40})
	dead, diedAt := f.leaves[7], f.Now()
	dead.PowerCut()

	var streamed int
	call := RangeCall(skipplus.Range{From: f.members[len(f.members)-2].ID(), To: allLeaves.To})
	call.Heard = func(at time.Duration, partial search.Answer) {
		if at-diedAt < time.Second {
			streamed += len(partial.Members)
		}
	}
	answer := f.members[0].await(call)
	if answer.Reason != search.ReasonLeafSilent ||
		!slices.Equal(answer.Unconfirmed, []wire.Awaited{{ID: dead.ID(), Wait: wire.ForLeaf}}) {
		t.Errorf("its feeder got %v (%s), with %v unconfirmed", answer.Outcome, answer.Reason, answer.Unconfirmed)
	}
	if survivors := 2 + len(f.leaves) - 1; len(answer.Members) != survivors || streamed != survivors {
		t.Errorf("of %d survivors, %d were streamed in a second and %d listed", survivors, streamed,
			len(answer.Members))
	}
	f.RunTo(diedAt + leaseLasts)
	f.mustList(allLeaves, false, except(f.leaves, dead))
}

func TestAGoodbyeAtOneSiteIsEnough(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	f.Block(f.leaves[:1], f.site(1))
	f.leaves[0].LastGasp()
	call := LookupCall(f.leaves[0].ID())
	call.Timeout = time.Second
	if answer := f.members[0].await(call); answer.Outcome != search.NotFound || answer.Partitioned {
		t.Errorf("within a second of a last gasp: %+v", answer)
	}
}

func TestAnOldGoodbyeDoesNotEndTheNextRunsLease(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4, equip: func(n *Node) { n.nat = nil }})
	n := f.leaves[0]
	var goodbye []byte
	n.OnSend = func(_ netip.AddrPort, datagram []byte) { goodbye = slices.Clone(datagram) }
	unblock := f.Block(f.leaves[:1], f.hosts)
	n.Stop()
	n.OnSend = nil
	unblock()
	f.start(n)
	f.mustJoin(n)
	for _, host := range f.hosts {
		host.Inject(n.Address(), goodbye)
	}
	f.mustList(allLeaves, false, f.leaves)
}

func TestOnlyMaxAgeFindsALeafThatDoesNotAnswer(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	dead := f.leaves[0]
	dead.PowerCut()
	answer := f.members[0].await(&Call{Range: skipplus.Only(dead.ID()), MaxAge: 30 * time.Second})
	if answer.Outcome != search.Found {
		t.Errorf("with a max age: %+v", answer)
	}
	if answer := f.members[0].Lookup(dead.ID()); answer.Outcome != search.Retry {
		t.Errorf("with none: %+v", answer)
	}
}

func TestANATThatForgetsDeniesNobody(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	for i, n := range f.leaves {
		if n.ResetNAT(); i%2 == 0 {
			n.Readdress(f.Address(1000 + i))
		}
	}
	calls := f.finish(f.schedule(keepalive, 1, f.members, *RangeCall(allLeaves)))
	f.mustNeverDeny(f.leaves, calls)
	f.mustList(allLeaves, false, f.leaves)

	f.leaves[0].PutBehindNAT(12 * time.Second)
	f.mustNeverDeny(f.leaves, f.scan(4*keepalive))
	f.mustWarn(f.leaves[0], base.WarnShortBinding)
}

func TestACrowdSharesALeafsCalls(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	popular := f.leaves[0]
	before := popular.Meter().Datagrams
	for _, call := range f.finish(f.schedule(4*time.Second, 500, f.members, *LookupCall(popular.ID()))) {
		if call.Answer.Outcome != search.Found {
			t.Fatalf("one of the crowd got %+v", call.Answer)
		}
	}
	if sent := popular.Meter().Datagrams - before; sent > 50 {
		t.Errorf("2,000 lookups in 4 s had the leaf send %d datagrams", sent)
	}
}

func TestAPlanCapsCallsAndNeverKeepalives(t *testing.T) {
	plan, err := leaf.NewPlan(30, keepalive, false)
	if err != nil {
		t.Fatal(err)
	}
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4, equip: func(n *Node) { n.leaf.Plan = plan }})
	metered := f.leaves[:1]
	f.finish(f.schedule(time.Minute, 2, f.members, *LookupCall(metered[0].ID()))) // that spends what was saved up
	calls := f.schedule(20*time.Minute, 1, f.members, *LookupCall(metered[0].ID()))
	if used := f.monthlyMB(metered, 20*time.Minute); used > 30 || used < 25 {
		t.Errorf("the leaf used %.1f MB a month of 30", used)
	}
	outcomes := map[search.Reason]int{}
	for _, call := range f.finish(calls) {
		outcomes[search.Reason(call.Answer.Outcome.String())+call.Answer.Reason]++
	}
	if outcomes["found"] == 0 || outcomes["retry"+search.ReasonMetered] == 0 || outcomes["not_found"] > 0 {
		t.Errorf("its lookups got %v", outcomes)
	}
	answer := f.members[0].await(&Call{Range: skipplus.Only(metered[0].ID()), MaxAge: 30 * time.Second})
	if answer.Outcome != search.Found {
		t.Errorf("with a max age: %+v", answer)
	}
}

func TestLeavesOnTheWorstLinksAreNotDeniedWithOneSiteOff(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
	for _, n := range f.leaves[:10] {
		n.link.Profile.Loss, n.link.Profile.DelayMs = 0.3, 1450
	}
	cutPower(f.site(0))
	f.RunFor(time.Minute)
	f.hosts[1].Pause() // and the site that is left has a host change
	f.RunFor(time.Second)
	f.hosts[1].Resume()
	f.mustNeverDeny(f.leaves, f.scan(10*time.Minute))
}

func TestTwoLeavesWithOneIDAreAConflictAndOnesGoodbyeLeavesTheOther(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	first, twin := f.leaves[0], f.addLeaf()
	twin.Config.ID = first.ID()
	f.start(twin)
	f.RunFor(3 * keepalive)
	if answer := f.members[0].Lookup(first.ID()); answer.Outcome != search.Found || len(answer.Conflict) != 2 {
		t.Errorf("twins: %+v", answer)
	}
	twin.Stop()
	f.mustNeverDeny(f.leaves[:1], f.scan(2*keepalive))
	f.mustList(allLeaves, false, f.leaves[:4])
}

func TestAMemberThatBecomesALeafAndBackIsFoundAsWhatItIs(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	n := f.members[5]
	n.Stop()
	f.RunFor(time.Second)
	n.MakeLeaf(LeafSettings{Keepalive: keepalive})
	f.start(n)
	f.mustJoin(n)
	f.mustList(allMembers, false, f.members)

	n.Stop()
	n.leaf = nil
	f.start(n)
	f.mustJoin(n)
	f.mustList(allMembers, false, f.members)
	if answer := f.members[0].Lookup(n.ID()); answer.Outcome != search.Found || len(answer.Leaves) > 0 {
		t.Errorf("as a member again: %+v", answer)
	}
}

func TestALeafOfARegionFindsItsHostsThroughAnother(t *testing.T) {
	const region = hostid.Sites // the place of its first host
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 8})
	for i, n := range f.hosts {
		n.Config.ID = 0xfffffffe_0000_01_00 + skipplus.ID(i)
	}
	f.addHost(0xfffffffe_8000_01_00)
	f.addHost(0xfffffffe_8000_01_01)
	for _, n := range f.leaves[4:] {
		n.Config.ID |= 1 << 63
	}
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	n := f.leaves[7]
	n.PowerCut()
	n.SetDisk(nil)
	n.Start(f.hosts[0].Address())
	f.mustJoin(n)
	if holders := n.LeafStatus().Holders; !slices.Equal(holders, pointersTo(f.hosts[region:])) {
		t.Errorf("it is held by %v", holders)
	}
	f.mustList(skipplus.Range{From: firstLeaf, To: hostid.Reserved.From - 1}, false, f.leaves)
}

func TestALeafWithTheWrongKeySaysSo(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 2})
	n := f.addLeaf()
	n.Config.Keys = []wire.Key{{9}}
	f.start(n)
	f.mustWarn(n, base.WarnWrongKey)
}

func TestARequestThatTimesOutGivesTheMembersReason(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	origin := f.members[5]
	f.Partition([]*Node{origin})
	f.start(origin)
	if answer := origin.await(RangeCall(allLeaves)); answer.Reason != search.ReasonIsolated {
		t.Errorf("got %v (%s)", answer.Outcome, answer.Reason)
	}
}

func TestOnlyOneSiteMakesALeafsSlowRequest(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.leaves[1].PowerCut()
	asked := map[netip.AddrPort]bool{}
	f.leaves[0].OnSend = func(to netip.AddrPort, datagram []byte) {
		if len(datagram) > wire.SealBytes { // as neither keep-alives nor the answers to rings are
			asked[to] = true
		}
	}
	call := LookupCall(f.leaves[1].ID())
	call.Timeout = 8 * time.Second
	if answer := f.leaves[0].await(call); answer.Reason != search.ReasonLeafSilent || len(asked) != 1 {
		t.Errorf("it asked %v, and got %v (%s)", asked, answer.Outcome, answer.Reason)
	}
}

func TestALeafKeepsToItsPlanAtHostsThatWereToldNothing(t *testing.T) {
	const wanted = 5 * time.Minute
	plan, _ := leaf.NewPlan(5, wanted, false)
	equip := func(n *Node) { n.MakeLeaf(LeafSettings{Keepalive: wanted, Plan: plan}) }
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4, equip: equip})
	if used := f.monthlyMB(f.leaves, time.Hour); used > 5 {
		t.Errorf("a leaf used %.1f MB a month", used)
	}
}

func TestARequestWithNoTimeBlamesNeitherHostsNorLeaves(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	f.leaves[0].PowerCut()
	call := RangeCall(allLeaves)
	call.Timeout = 240 * time.Millisecond
	answer := f.hosts[0].await(call)
	if answer.Reason == search.ReasonNoHost || len(answer.Unconfirmed) > 0 {
		t.Errorf("got %q, with %v unconfirmed", answer.Reason, answer.Unconfirmed)
	}
}

// A command gives each page its whole timeout, so a feeder must be one page at a leaf too.
func TestALeafGetsAUsualPageWholeOnALossyLinkOrElseARetry(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 300})
	origin := f.leaves[0]
	f.Degrade(f.leaves[:1], link.Profile{JitterMs: 20, Loss: 0.1})
	list := func(limit int) search.Answer {
		call := RangeCall(allLeaves)
		call.Limit, call.Timeout = limit, 10*time.Second
		return origin.await(call)
	}
	for limit := 16; limit <= 256; limit += 12 {
		answer := list(limit)
		whole := slices.EqualFunc(answer.Members, f.leaves[:limit], func(p wire.Pointer, n *Node) bool { return p.ID == n.ID() })
		if !whole || answer.Outcome != search.Complete || !answer.More || answer.Next != f.leaves[limit].ID() {
			t.Fatalf("asked for %d, got %v with %d, and %v next", limit, answer.Outcome, len(answer.Members), answer.Next)
		}
	}
	f.leaves[200].PowerCut()
	if answer := list(256); answer.Outcome != search.Retry {
		t.Errorf("with a silent leaf, got %v with %d", answer.Outcome, len(answer.Members))
	}
}

func TestALeafThatNoHostAnswersSlowsDown(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 4, leaves: 4})
	cutPower(slices.Concat(f.hosts, f.members))
	f.RunFor(time.Hour)
	if daily := f.monthlyMB(f.leaves, time.Hour) / 30; daily > 0.8 {
		t.Errorf("it uses %.2f MB a day", daily)
	}
}

func TestOnlyANarrowLinkEndsALeafsPageEarly(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 300})
	origin := f.leaves[299]
	f.Degrade(f.leaves[299:], link.Profile{KbitS: 64, QueueMs: 50})
	call := RangeCall(allLeaves)
	call.Limit, call.Timeout = 256, 2*time.Second
	if answer := origin.await(call); answer.Outcome != search.Complete || len(answer.Members) == call.Limit {
		t.Errorf("on a narrow link, got %v with %d", answer.Outcome, len(answer.Members))
	}
	// The hosts get only the first question.
	call = RangeCall(allLeaves)
	call.Limit, call.Timeout = 256, 2*time.Second
	origin.Ask(0, call)
	f.RunFor(100 * time.Millisecond)
	f.Block(f.leaves[299:], f.hosts)
	if f.Await(call); call.Answer.Outcome != search.Retry {
		t.Errorf("with a part of one answer, got %v with %d", call.Answer.Outcome, len(call.Answer.Members))
	}
}

func TestALeafsLookupOfAnotherTakesTwoRoundTrips(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	for _, n := range f.leaves[1:] {
		call := LookupCall(n.ID())
		if f.leaves[0].await(call); call.Ended-call.Began > 200*time.Millisecond {
			t.Errorf("that of %v took %v", n.ID(), call.Ended-call.Began)
		}
	}
}

// A client of two agents gives no denial while one of them may still find the gateway.
func TestALeafWhoseRequestsGoUnansweredSoonSaysThatItIsIsolated(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n := f.leaves[0]
	isolatedBy := func(timeout time.Duration) bool {
		call := LookupCall(f.members[0].ID())
		call.Timeout = timeout
		n.await(call)
		return slices.ContainsFunc(n.LeafStatus().Warnings, func(w base.Warning) bool { return w.Code == base.WarnIsolated })
	}
	cutPower(f.site(0))
	if isolatedBy(5 * time.Second) {
		t.Error("it does with one site lost")
	}
	mend := f.sever(f.leaves[:1], f.site(1))
	if !isolatedBy(5 * time.Second) {
		t.Error("it does not with both lost")
	}
	if mend(); isolatedBy(5 * time.Second) {
		t.Error("it still does with one back")
	}
}
