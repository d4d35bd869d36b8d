package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestLosingAHostAndThenItsSiteMarksNothing(t *testing.T) {
	for name, lose := range map[string]func(*Node){"power": (*Node).PowerCut, "pause": (*Node).Pause} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
			f.leaves[0].PowerCut()
			f.RunFor(leaseLasts)
			for _, n := range f.site(0) {
				lose(n)
				for range 10 {
					f.mustList(allLeaves, false, f.leaves[1:])
					f.RunFor(5 * time.Second)
				}
			}
			warnings := f.hosts[1].HostStatus().Warnings
			if !slices.Contains(warnings, base.Warning{Code: base.WarnHostMissing, Peer: f.hosts[0].Address()}) {
				t.Errorf("the other site warns of %v", warnings)
			}
		})
	}
}

func TestWithEveryHostOffOnlyFeedersWithLeavesAreMarked(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	f.leaves[0].PowerCut()
	cutPower(f.hosts)
	f.RunFor(10 * time.Second)
	f.mustList(allMembers, false, f.members)
	f.mustList(allLeaves, true, nil)
	if answer := f.members[0].Lookup(f.leaves[1].ID() + 1); answer.Outcome != search.NotFound || answer.Partitioned {
		t.Errorf("an id between two leaves: %+v", answer)
	}

	// The members have it on their disks.
	cutPower(f.members)
	f.start(f.members...)
	f.RunFor(time.Minute)
	f.mustList(allMembers, false, f.members)
	f.mustList(allLeaves, true, nil)

	f.start(f.hosts...)
	returnedAt := f.Now()
	f.mustNeverDeny(f.leaves[1:], f.scan(30*time.Second))
	f.mustList(allLeaves, true, f.leaves[1:])
	f.RunTo(returnedAt + listensAfter)
	f.mustList(allLeaves, false, f.leaves[1:])
}

func TestACarriersOutageIsMarkedHoweverFewTheLeavesAndThoughHostsLoseTheirDisks(t *testing.T) {
	for name, shape := range map[string]leafShape{
		"one": {1, 1, nil}, "three": {1, 3, nil}, "few each": {4, 6, nil}, "many": {2, 60, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFleet(t, shape)
			mend := f.sever(f.leaves, f.hosts)
			f.mustNeverDeny(f.leaves, f.scan(time.Minute))
			for _, n := range f.site(0) {
				n.PowerCut()
				n.SetDisk(nil)
				f.start(n)
			}
			f.mustNeverDeny(f.leaves, f.scan(6*time.Minute))
			mend()
			f.mustNeverDeny(f.leaves, f.scan(30*time.Second))
			f.mustList(allLeaves, false, f.leaves)
		})
	}
}

func TestTheLossOfMostLeavesIsMarkedThoughHostsLoseTheirDisks(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 100})
	f.sever(f.leaves[:80], f.hosts)
	f.mustNeverDeny(f.leaves, f.scan(time.Minute))
	for _, n := range f.hosts {
		n.PowerCut()
		n.SetDisk(nil)
		f.start(n)
	}
	f.mustNeverDeny(f.leaves, f.scan(6*time.Minute))
}

func TestOneDeathAmongFewLeavesIsNotMarked(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 4, leaves: 3})
	f.leaves[0].PowerCut()
	f.RunFor(leaseLasts)
	f.mustList(allLeaves, false, f.leaves[1:])
}

func TestTheLastGaspsOfMostLeavesAreNotMarked(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	for _, n := range f.leaves[:30] {
		n.LastGasp()
	}
	f.RunFor(leaseLasts)
	f.mustList(allLeaves, false, f.leaves[30:])
}

func TestALeafThatHasLostOneSiteIsMarkedOnceTheOtherFails(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.sever(f.leaves[:2], f.site(1))
	f.RunFor(leaseLasts)
	f.leaves[1].PowerCut()
	f.RunFor(2 * leaseLasts)
	cutPower(f.site(0))
	f.mustNeverDeny(f.leaves[:1], f.scan(time.Minute))
	// The site that held the other has seen its lease lapse.
	if answer := f.patiently(LookupCall(f.leaves[1].ID())); answer.Outcome != search.NotFound || answer.Partitioned {
		t.Errorf("the one that died in time: %+v", answer)
	}
}

func TestASiteThatRestartsStillKnowsWhichLeavesHadLostIt(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.sever(f.leaves[:1], f.site(1))
	f.RunFor(leaseLasts)
	cutPower(append(f.leaves[1:2:2], f.hosts...))
	f.start(f.site(1)...)
	f.RunFor(listensAfter)
	f.mustDeny(f.leaves[1], false)
	f.mustDeny(f.leaves[0], true)
}

func TestAHostThatMovesWaitsForItsLeavesAgain(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	f.hosts[0].Readdress(f.Address(100))
	if f.RunFor(5 * time.Second); f.hosts[0].HostStatus().Listening {
		t.Error("it listens, though no leaf knows its address")
	}
	if f.RunFor(listensAfter + leaseLasts); !f.hosts[0].HostStatus().Listening {
		t.Error("it never listens again")
	}
}

func TestLeavesAreBackAtASiteWithinThirtySecondsThoughTheirFirstTriesAreLost(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	cutPower(f.site(0))
	f.RunFor(2 * leaseLasts)
	f.start(f.site(0)...)
	mend := f.Block(f.leaves, f.site(0))
	f.RunFor(18 * time.Second)
	mend()
	f.RunFor(12 * time.Second)
	if status := f.hosts[0].HostStatus(); status.Leases < len(f.leaves) {
		t.Errorf("the host has %+v", status)
	}
}

func TestAHostWithAnEmptyDiskHasNoLeafDropTheOtherHosts(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 60})
	host := f.hosts[0]
	cutPower(f.hosts)
	fewer := func(n *Node) bool { return len(n.core.(leafCore).Hosts()) < len(f.hosts) }
	// In some starts, a fade comes between its join and its fetch of the list.
	for fadeAt := time.Duration(0); fadeAt < 800*time.Millisecond; fadeAt += 40 * time.Millisecond {
		host.PowerCut()
		host.SetDisk(nil)
		f.start(host)
		f.RunFor(fadeAt)
		mend := f.Block(f.members, f.hosts)
		f.RunFor(1400 * time.Millisecond)
		mend()
		if f.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(f.leaves, fewer) }) {
			t.Fatalf("at %v, a leaf knows only one host", f.Now())
		}
	}
}

func TestALastGaspJustAfterTheLossOfASiteIsDeniedWithinASecond(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	cutPower(f.site(0))
	var calls []*Call
	for _, n := range f.leaves[:4] {
		n.LastGasp()
		call := LookupCall(n.ID())
		f.members[0].Ask(f.Now()+100*time.Millisecond, call)
		calls = append(calls, call)
	}
	for _, call := range f.finish(calls) {
		if call.Answer.Outcome != search.NotFound || call.Ended-call.Began > 900*time.Millisecond {
			t.Errorf("%v got %v after %v", call.Range.From, call.Answer.Outcome, call.Ended-call.Began)
		}
	}
}

func TestALateDatagramOfARunThatCrashedAtOnceIsNoTwin(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n := f.leaves[0]
	late := map[*Node][]byte{}
	n.OnSend = func(to netip.AddrPort, datagram []byte) { late[f.At(to)] = slices.Clone(datagram) }
	mend := f.Block(f.leaves[:1], f.hosts)
	f.start(n)
	f.RunFor(time.Second / 2)
	mend()
	n.OnSend = nil
	f.start(n)
	f.RunFor(time.Second)
	for _, host := range f.hosts {
		f.replay(host, late[host])
	}
	for _, call := range f.finish(f.schedule(leaseLasts+keepalive, 1, f.members, *LookupCall(n.ID()))) {
		if len(call.Answer.Conflict) > 0 {
			t.Fatalf("at %v it got %+v", call.Ended, call.Answer)
		}
	}
}

func TestAFleetMostOfWhoseMembersBecomeLeavesIsNotCutOff(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	converted := f.members[3:]
	for _, n := range converted {
		n.Stop()
		f.RunFor(2 * time.Second)
		n.MakeLeaf(LeafSettings{Keepalive: keepalive})
		f.start(n)
	}
	f.RunFor(90 * time.Second)
	for _, n := range converted {
		if !n.LeafStatus().Joined {
			t.Errorf("%v has not joined", n.ID())
		}
	}
	f.mustList(allMembers, false, f.members)
}

func TestSitesThatAreCutApartEachFindAndDenyEveryLeaf(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	half := len(f.members) / 2
	f.sever(slices.Concat(f.members[:half], f.site(0)), slices.Concat(f.members[half:], f.site(1)))
	f.leaves[0].PowerCut()
	f.RunFor(leaseLasts)
	for _, origin := range []*Node{f.members[0], f.members[half]} {
		answer := origin.await(&Call{IsRange: true, Range: allLeaves, Timeout: 10 * time.Second})
		if answer.Outcome != search.Complete || len(answer.Members) != len(f.leaves)-1 {
			t.Errorf("%v got %v (%s) with %d", origin.ID(), answer.Outcome, answer.Reason, len(answer.Members))
		}
	}
}

func TestTheFirstHostsAndLeavesHoldNoMemberUpAndAreKnownToAllOnceAcknowledged(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 300})
	f.hasLeaves = false // so that Converge sees to it that ranges are served
	f.must(f.Converge(f.members))
	f.hasLeaves = true
	calls := f.schedule(time.Minute, 5, f.members, *RangeCall(allMembers))
	f.start(f.hosts...)
	f.OnEvent = func(_ time.Duration, n *Node, event base.Event) {
		for _, member := range f.members {
			if event.Kind == base.EventJoined && n.IsLeaf() && !member.LeafList().Has(n.ID()) {
				t.Fatalf("%v is acknowledged, and %v does not list it", n.ID(), member.ID())
			}
		}
	}
	f.start(f.leaves...)
	for _, call := range f.finish(calls) {
		if call.Answer.Outcome != search.Complete || call.Answer.Partitioned {
			t.Fatalf("at %v the members got %v (%s), marked %t", call.Began, call.Answer.Outcome, call.Answer.Reason,
				call.Answer.Partitioned)
		}
	}
	for _, n := range f.leaves {
		f.mustJoin(n)
	}
}

func TestAMemberThatWasAwayDoesNotDenyANewLeaf(t *testing.T) {
	for name, goAway := range map[string]func(*leafFleet, *Node) (comeBack func()){
		"pause": func(_ *leafFleet, n *Node) func() { n.Pause(); return n.Resume },
		"power": func(f *leafFleet, n *Node) func() { n.PowerCut(); return func() { f.start(n) } },
		"disk":  func(f *leafFleet, n *Node) func() { n.PowerCut(); n.SetDisk(nil); return func() { f.start(n) } },
		"link":  func(f *leafFleet, n *Node) func() { return f.Partition([]*Node{n}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
			origin := f.members[6]
			comeBack := goAway(f, origin)
			newcomer := f.addLeaf()
			f.start(newcomer)
			f.mustJoin(newcomer)
			comeBack()
			calls := f.finish(f.schedule(20*time.Second, 20, []*Node{origin},
				*RangeCall(skipplus.Only(newcomer.ID()))))
			f.mustNeverDeny([]*Node{newcomer}, calls)
			if last := calls[len(calls)-1].Answer; !lists(last, newcomer) {
				t.Errorf("in the end: %+v", last)
			}
		})
	}
}

func TestAHostWithAnEmptyDiskDoesNotTakeItselfForTheFirst(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	f.Degrade(f.hosts[:1], link.Profile{Loss: 0.2})
	for range 30 {
		f.hosts[0].PowerCut()
		f.hosts[0].SetDisk(nil)
		f.start(f.hosts[0])
		f.mustNeverDeny(f.leaves, f.finish(f.schedule(4*time.Second, 10, f.hosts[:1], *RangeCall(allLeaves))))
	}
}

func TestOnlyTheSettingMakesAHost(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
	former := f.hosts[0]
	former.Stop()
	f.RunFor(time.Second)
	former.Config.Host = nil
	f.start(former)
	f.RunFor(time.Minute)
	cutPower(f.site(1))
	f.leaves[0].PowerCut()
	f.RunFor(listensAfter)
	// Its site is whole without it.
	f.mustList(allLeaves, false, f.leaves[1:])
}

func TestANewHostTakesItsShareAndDeniesNobody(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 60})
	cutPower(f.site(1))
	added := f.addHost(hostid.Reserved.From + hostid.Sites)
	f.start(added)
	f.mustNeverDeny(f.leaves, f.scan(listensAfter+2*time.Minute))
	if status := added.HostStatus(); !status.Listening || status.Leases < 15 || status.Leases > 45 {
		t.Errorf("the new host: %+v", status)
	}
}

func TestJunkInHostsLeavesAndMembersListsNobodyAndEnds(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 20})
	list := f.members[0].LeafList()
	for _, n := range slices.Concat(f.hosts, f.leaves, f.members[3:]) {
		n.Scramble(pointersTo(slices.Concat(f.members, f.leaves[:4])))
	}
	f.leaves[0].PowerCut()
	f.RunFor(listensAfter + time.Minute)
	f.mustList(allLeaves, false, f.leaves[1:])
	for _, n := range f.members {
		if got := n.LeafList().Leaves.Summary(); got != list.Leaves.Summary() {
			t.Fatalf("%v lists %+v, and had %+v", n.ID(), got, list.Leaves.Summary())
		}
	}
}

func TestAHostThatGivesUpItsPlaceWithTheOtherSiteOffDeniesNobody(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
	cutPower(f.site(1))
	f.RunFor(leaseLasts)
	former := f.hosts[0]
	former.Config.Host = nil
	f.start(former)
	f.mustNeverDeny(f.leaves, f.scan(time.Minute))
}

func TestADistrictThatReturnsWithEmptyDisksDeniesNoLeaf(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	var district []*Node
	for i := range 30 {
		district = append(district, f.Add(f.members[5].ID()+skipplus.ID(i+1), FieldLink))
	}
	f.must(f.warmUpAll(slices.Concat(f.members, district, f.hosts), f.leaves))
	cutPower(district)
	f.RunFor(time.Minute)
	for i, n := range district {
		n.SetDisk(nil)
		// Each can join only through the one before.
		n.Start(append(f.members[:1:1], district...)[i].Address())
	}
	f.mustNeverDeny(f.leaves, f.finish(f.schedule(30*time.Second, 50, district, *RangeCall(allLeaves))))
}

func TestASiteIsSureAgainOnceItsDeadHostIsRetired(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 60})
	dead := f.hosts[0]
	cutPower(append(f.site(1), dead, f.leaves[0]))
	f.RunFor(2 * leaseLasts)
	f.mustList(allLeaves, true, f.leaves[1:])
	f.members[0].WriteRetirements(register.Retirement(dead.ID(), register.Reversed(0), 1))
	f.RunFor(listensAfter)
	f.mustList(allLeaves, false, f.leaves[1:])
}

func TestASiteLearnsThatALeafHasLostItBeforeTheLeaseLapses(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	origin, cut := f.members[:1], f.leaves[:8]
	f.sever(origin, f.site(1))
	f.sever(cut, f.site(0))
	var calls []*Call
	for _, n := range cut {
		model := *RangeCall(skipplus.Only(n.ID()))
		model.MaxAge = time.Hour
		calls = append(calls, f.schedule(time.Minute, 2, origin, model)...)
	}
	for _, call := range f.finish(calls) {
		if answer := call.Answer; answer.Outcome == search.Complete && len(answer.Members) == 0 && !answer.Partitioned {
			t.Fatalf("at %v, %v was denied without the mark", call.Ended, call.Range.From)
		}
	}
}

func TestAStreamThatBeginsBeforeItsGatewayKnowsOfLeavesDeniesNone(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	origin, former := f.members[7], f.members[5] // The rosters still expect the former.
	former.PowerCut()
	f.RunFor(10 * time.Second)
	former.MakeLeaf(LeafSettings{Keepalive: keepalive})
	f.start(former)
	f.mustJoin(former)
	for try := range time.Duration(60) {
		origin.PowerCut()
		origin.SetDisk(nil)
		f.start(origin)
		call := RangeCall(skipplus.WholeLine)
		f.RunFor(try * 4 * time.Millisecond)
		call.Timeout = 10 * time.Second
		call.Heard = func(at time.Duration, partial search.Answer) {
			if len(partial.Silent) > 0 {
				t.Errorf("at %v the stream called %v down", at, partial.Silent)
			}
		}
		origin.await(call)
	}
}

func TestALeafThatALateDatagramOfAnEarlierRunHasDisplacedIsSoonFoundAgain(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	for _, n := range f.leaves[:6] {
		late := map[*Node][]byte{}
		n.nat, n.OnSend = nil, func(to netip.AddrPort, datagram []byte) { late[f.At(to)] = slices.Clone(datagram) }
		mend := f.Block([]*Node{n}, f.hosts)
		f.start(n)
		f.RunFor(time.Second / 2)
		mend()
		n.OnSend = nil
		f.start(n)
		f.RunFor(time.Second)
		for _, host := range f.hosts {
			host.Inject(n.Address(), late[host])
		}
		if answer := f.patiently(LookupCall(n.ID())); answer.Outcome != search.Found {
			t.Errorf("%v got %v", n.ID(), answer.Outcome)
		}
	}
}
