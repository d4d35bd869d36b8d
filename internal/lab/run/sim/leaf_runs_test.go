package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// A lease shows only that a leaf ran when it was last heard.

// natForgets outlasts the mapping of a leaf that has just joined, and then sends nothing for long.
const natForgets = keepalive + time.Minute

// lastEvents has a watch's last up or down for each id.
type lastEvents map[skipplus.ID]watch.Event

func (f *leafFleet) followAt(origin *Node, ids skipplus.Range) lastEvents {
	last := lastEvents{}
	origin.Watch(Watch{Ranges: []skipplus.Range{ids}, Told: func(_ time.Duration, e watch.Event) {
		if e.Kind == watch.Up || e.Kind == watch.Down {
			last[e.Gateway.ID] = e
		}
	}})
	return last
}

func isRetiredAt(origin, n *Node) bool {
	return register.IsRetired(origin.current().Retirements().Get(n.ID()).Version)
}

func TestANewWatchSaysUpOnlyOfLeavesThatHaveRunSinceItBegan(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[1:3])
	f.RunFor(2 * natForgets)
	cutPower(f.leaves[:2])
	f.RunFor(time.Second)
	log := f.watchAt(f.members[0], skipplus.Range{From: firstLeaf, To: firstLeaf + 6})
	log.expect(30*time.Second, "up 6", "synced marked")
	// The one that runs cannot be called. The list comes again as each of the others lapses.
	log.expect(longKeepalive, "stale", "synced marked", "stale", "synced marked", "up 4", "stale", "synced")
}

func TestALeafThatIsDownComesUpOnlyByANewerWord(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[:1])
	last := f.followAt(f.members[0], firstThreeLeaves)
	f.RunFor(natForgets)
	heal := f.Partition(f.members[:3])
	f.leaves[0].PowerCut()
	f.RunFor(2 * time.Minute)
	heal()
	f.RunFor(2 * time.Minute)
	if dead, living := last[f.leaves[0].ID()], last[f.leaves[1].ID()]; dead.Kind != watch.Down || living.Kind != watch.Up {
		t.Errorf("the dead leaf ends with %+v, and one that runs with %+v", dead, living)
	}
}

func TestALeaseThatHasMissedTheGoodbyeBringsNoRetiredLeafBack(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n := f.leaves[0]
	f.slowDown(f.leaves[:1])
	log := f.watchAt(f.members[0], skipplus.Only(n.ID()))
	log.expect(longKeepalive+listensAfter, "up 0", "synced")
	f.Block(f.leaves[:1], f.site(0))
	n.Stop()
	log.expect(10*time.Second, "down 0 left")
	f.retire(n)
	log.expect(time.Minute)
	settled := f.members[0].LeafList().Sum()
	log.expect(time.Minute)
	if list := f.members[0].LeafList(); list.Sum() != settled || list.Has(n.ID()) || !isRetiredAt(f.members[0], n) {
		t.Errorf("it is listed: %t, or its entry keeps changing, or it is retired no more", list.Has(n.ID()))
	}
}

func TestARetiredLeafThatRunsAndDiesBehindACutIsRetiredNoMore(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	ran, dark := f.leaves[0], f.leaves[1]
	cutPower(f.leaves[:2])
	f.RunFor(leaseLasts)
	heal := f.Partition(f.members[:3])
	f.retire(ran)
	f.retire(dark)
	f.RunFor(15 * time.Second)
	f.start(ran)
	f.RunFor(3 * time.Second)
	ran.PowerCut()
	f.RunFor(2 * leaseLasts)
	heal()
	f.RunFor(2 * time.Minute)
	if origin := f.members[0]; isRetiredAt(origin, ran) || !isRetiredAt(origin, dark) {
		t.Errorf("the one that ran is retired: %t, and the other: %t", isRetiredAt(origin, ran), isRetiredAt(origin, dark))
	}
}

func TestTheLastLeavesMarkNothingOnceTheyAreRetired(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 2})
	cutPower(f.leaves)
	f.RunFor(leaseLasts)
	for _, n := range f.leaves {
		f.retire(n)
	}
	f.RunFor(listensAfter)
	f.mustList(allLeaves, false, nil)
}

func TestACrashDoesNotGetTheReasonOfAnEarlierRunsEnd(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 40})
	// A first start gets a lease at each seed, which then has the goodbye too.
	restarted := f.leaves[:8]
	f.wipe(restarted)
	f.RunFor(5 * time.Second)
	for _, n := range restarted {
		n.Stop()
	}
	f.RunFor(time.Second)
	f.start(restarted...)
	last := f.followAt(f.members[0], allLeaves)
	f.RunFor(2 * leaseLasts)
	cutPower(restarted)
	f.RunFor(leaseLasts + 5*time.Second)
	for _, n := range restarted {
		if e := last[n.ID()]; e.Kind != watch.Down || e.Reason != watch.ReasonSilent {
			t.Errorf("%v ends with the kind %d, and the reason %q", n.ID(), e.Kind, e.Reason)
		}
	}
}

func TestAWatchGivesTheNewestRunThoughADeafSiteHasTheLast(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	moved := f.leaves[:8]
	f.slowDown(moved)
	old := f.followAt(f.hosts[0], allLeaves)
	f.RunFor(time.Minute)
	f.Block(f.leaves, f.site(0))
	for i, n := range moved {
		if n.Config.Advertise = netip.AddrPortFrom(netip.MustParseAddr("172.21.0.1"), uint16(1+i)); i%2 == 0 {
			n.Stop()
		}
		f.start(n)
	}
	f.RunFor(10 * time.Second)
	fresh := f.followAt(f.members[0], allLeaves)
	f.RunFor(30 * time.Second)
	for _, n := range moved {
		for name, last := range map[string]lastEvents{"an old": old, "a new": fresh} {
			if e := last[n.ID()]; e.Kind != watch.Up || e.Gateway.Address != n.Config.Advertise {
				t.Errorf("%s watch has %v with the kind %d", name, e.Gateway, e.Kind)
			}
		}
	}
}

func TestADeadLeafsLeaseHidesNoEndOfTheMemberThatHasReplacedIt(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[:1])
	last := f.followAt(f.members[0], firstThreeLeaves)
	f.RunFor(5 * time.Second)
	f.leaves[0].PowerCut()
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	f.RunFor(30 * time.Second)
	member.LastGasp()
	f.RunFor(10 * time.Second)
	if e := last[member.ID()]; e.Kind != watch.Down || e.Reason != watch.ReasonPower || e.Gateway != member.Pointer() {
		t.Errorf("it ends with %+v", e)
	}
}

func TestAWatchEndsWithTheOneThatRunsOfAMemberAndALeafWithOneID(t *testing.T) {
	for _, lasts := range []time.Duration{3 * time.Second, 20 * time.Second, 2 * time.Minute} {
		t.Run("a leaf comes for "+lasts.String(), func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
			member, n := f.members[5], f.addLeaf()
			last := f.followAt(f.members[0], skipplus.WholeLine)
			f.RunFor(5 * time.Second)
			n.Config.ID = member.ID()
			f.start(n)
			f.RunFor(lasts)
			n.Stop()
			f.RunFor(10 * time.Second)
			if e := last[member.ID()]; e.Kind != watch.Up || e.Gateway != member.Pointer() || e.Twin.IsValid() {
				t.Errorf("it ends with %+v", e)
			}
		})
		t.Run("a member comes for "+lasts.String(), func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
			n := f.leaves[0]
			last, log := f.followAt(f.members[0], firstThreeLeaves), f.watchAt(f.members[0], firstThreeLeaves)
			f.RunFor(5 * time.Second)
			member := f.Add(n.ID(), FieldLink)
			f.start(member)
			f.RunFor(lasts)
			member.Stop()
			f.RunFor(20 * time.Second)
			e := last[n.ID()]
			if e.Kind != watch.Up || e.Run != n.LeafStatus().Run || e.Twin.IsValid() || slices.Contains(log.words, "down 0 left") {
				t.Errorf("it ends with %+v, after %q", e, log.words)
			}
		})
	}
}

func TestEveryAnswerShowsTheConflictOfAMemberAndALeaf(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	f.slowDown(f.leaves[1:2])
	f.RunFor(natForgets)
	members := []*Node{f.Add(f.leaves[0].ID(), FieldLink), f.Add(f.leaves[1].ID(), FieldLink)}
	f.start(members...)
	f.RunFor(75 * time.Second)
	for _, member := range members {
		aged := LookupCall(member.ID())
		aged.MaxAge = time.Hour
		for _, call := range []*Call{LookupCall(member.ID()), aged, RangeCall(allLeaves)} {
			if answer := f.patiently(call); !slices.Contains(answer.Conflict, member.Pointer()) {
				t.Errorf("%v, with a max age of %v, has the conflict %v", call.Range, call.MaxAge, answer.Conflict)
			}
		}
	}
}

func TestTwoLeavesWithOneIDBothWarn(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	first, clone := f.leaves[0], f.addLeaf()
	clone.Config.ID = first.ID()
	f.start(clone)
	f.RunFor(3 * keepalive)
	f.mustWarn(first, base.WarnDuplicateID)
	f.mustWarn(clone, base.WarnDuplicateID)
	clone.Stop()
	f.RunFor(3 * keepalive)
	if warnings := first.LeafStatus().Warnings; len(warnings) > 0 {
		t.Errorf("it still warns %v", warnings)
	}
}

func TestARefusedLookupEndsNoConflict(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	f.RunFor(2 * time.Minute)
	mend := f.sever(f.hosts, append(slices.Clone(f.members), member))
	apart := f.sever(f.site(0), f.site(1))
	f.RunFor(8 * time.Second)
	mend()
	apart()
	for range 20 {
		f.RunFor(2 * time.Second)
		if answer := f.members[0].Lookup(member.ID()); answer.Outcome == search.Found && len(answer.Conflict) == 0 {
			t.Fatalf("at %v it is found with no conflict", f.Now())
		}
	}
}

func TestALeafThatHearsNoHostHoldsItsFeederUpNoLongerThanALease(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	deaf := f.leaves[:3]
	mend := f.Block(f.hosts, deaf)
	f.start(deaf[0])
	f.wipe(deaf[1:2])
	f.RunFor(leaseLasts + listensAfter)
	for range 3 {
		f.mustList(allLeaves, false, f.leaves[3:])
		f.RunFor(time.Minute)
	}
	mend()
	f.RunFor(30 * time.Second)
	f.mustList(allLeaves, false, f.leaves)
}

func TestHostsThatNoLeafHearsDenyNoneUnmarked(t *testing.T) {
	for _, leaves := range []int{1, 30} {
		t.Run("", func(t *testing.T) {
			f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: leaves})
			f.Block(f.hosts, f.leaves)
			f.mustNeverDeny(f.leaves, f.scan(3*listensAfter))
		})
	}
}

func TestAStreamNamesTheSurvivorsBehindManySilentLeaves(t *testing.T) {
	const leaves, dead = 1000, 400
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: leaves, equip: func(n *Node) { n.nat = nil }})
	cutPower(f.leaves[:dead])
	call, streamed := RangeCall(allLeaves), 0
	call.Limit = leaves
	call.Heard = func(_ time.Duration, partial search.Answer) { streamed += len(partial.Members) }
	call.Timeout = 3 * time.Second
	if f.members[0].await(call); streamed != leaves-dead {
		t.Errorf("%d of %d survivors were streamed", streamed, leaves-dead)
	}
}

func TestASilentLeafHoldsBackNoStreamsVerdictOnAMember(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	dead := f.members[len(f.members)-3:]
	cutPower(append(f.leaves[:1:1], dead...))
	call, denied := RangeCall(skipplus.Range{From: f.members[4].ID(), To: firstLeaf + 4}), 0
	call.Heard = func(_ time.Duration, partial search.Answer) { denied += len(partial.Silent) }
	if f.patiently(call); denied != len(dead) {
		t.Errorf("%d of %d dead members were streamed as down", denied, len(dead))
	}
}

func TestAHostThatHasMissedALongerKeepaliveIsNotBelievedToBeSure(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n := f.leaves[0]
	behind := f.site(hostid.FirstSite(n.ID()))
	other := except(f.hosts, behind[0])
	heal := f.sever(behind, slices.Concat(f.members, other))
	mend := f.sever(f.leaves[:1], behind)
	f.slowDown(f.leaves[:1])
	f.RunFor(time.Minute)
	cutPower(other)
	f.RunFor(10 * time.Second)
	mend()
	heal()
	model := *RangeCall(skipplus.Only(n.ID()))
	f.mustNeverDeny(f.leaves[:1], f.finish(f.schedule(time.Minute, 5, f.members, model)))
}

func TestAHostThatRestartsBehindACutStillKnowsThatARetiredLeafRan(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n, center := f.leaves[0], f.members[0]
	center.WriteRetirements(register.Retirement(1, register.Reversed(0), 1)) // so that the fleet has a timeline
	n.PowerCut()
	f.RunFor(2 * leaseLasts)
	heal := f.Partition(f.members[:3])
	f.retire(n)
	f.RunFor(15 * time.Second)
	f.start(n)
	f.RunFor(20 * time.Second)
	n.PowerCut()
	f.RunFor(leaseLasts + 5*time.Second)
	for _, host := range f.hosts {
		host.Save()
	}
	f.start(f.hosts...)
	f.RunFor(time.Minute)
	heal()
	if f.RunFor(2 * time.Minute); isRetiredAt(center, n) {
		t.Error("it is still retired")
	}
}

func TestManyNewHostsDenyNoSlowLeaf(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.slowDown(f.leaves)
	callable := f.leaves[:20]
	for _, n := range callable {
		n.nat.timeout = 2 * longKeepalive
	}
	f.RunFor(2 * natForgets)
	for id := hostid.Reserved.From + 2; len(f.hosts) < 16; id++ {
		f.start(f.addHost(id))
	}
	f.RunFor(45 * time.Second)
	for i, n := range f.leaves {
		answer := f.members[0].Lookup(n.ID())
		if answer.Outcome == search.NotFound || i < len(callable) && answer.Outcome != search.Found {
			t.Errorf("leaf %d gets %v", i, answer.Outcome)
		}
	}
}

func TestALeafForWhichTheListHasNoRoomSaysSo(t *testing.T) {
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1})
	full := make([]leaflist.Leaf, leaflist.MaxLeaves)
	for i := range full {
		full[i] = leaflist.Leaf{ID: 2*firstLeaf + skipplus.ID(i), Keepalive: keepalive}
	}
	list := leaflist.Listing(nil, full)
	for _, n := range slices.Concat(f.members, f.hosts) {
		n.disk.leaves.list = list
	}
	f.must(f.warmUp(slices.Concat(f.members, f.hosts)))
	n := f.addLeaf()
	f.start(n)
	f.RunFor(time.Minute)
	f.mustWarn(n, base.WarnFleetTooLarge)
	f.mustWarn(f.hosts[0], base.WarnFleetTooLarge)
	if used := f.monthlyMB([]*Node{n}, 2*time.Minute); used > 40 {
		t.Errorf("it uses %.0f MB a month meanwhile", used)
	}
}

func TestAWatchIsSyncedAgainOnceALeafThatItAwaitsIsDown(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[1:2])
	f.RunFor(2 * natForgets)
	cutPower(f.leaves[:2])
	var awaited []int
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{firstThreeLeaves}, Told: func(_ time.Duration, e watch.Event) {
		if e.Kind == watch.Synced && e.Unheard != nil {
			awaited = append(awaited, len(*e.Unheard))
		}
	}})
	if f.RunFor(time.Minute); !slices.Equal(awaited, []int{2, 1}) {
		t.Errorf("its lists await %v leaves", awaited)
	}
}

func TestAMembersDownIsMarkedWhileALeafWithItsIDMayRun(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[:1])
	last := f.followAt(f.members[0], firstThreeLeaves)
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	f.RunFor(time.Minute)
	f.sever(f.leaves[:1], f.hosts)
	f.wipe(f.hosts)
	f.RunFor(time.Minute)
	member.Stop()
	if f.RunFor(10 * time.Second); last[member.ID()].Kind != watch.Down || !last[member.ID()].Partitioned {
		t.Errorf("it ends with %+v", last[member.ID()])
	}
}

func TestADoubtedLeaseIsUpAgainOnlyOnceItsLeafHasRun(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[:1])
	var ups []skipplus.ID
	request := watch.Request{Ranges: []skipplus.Range{{From: firstLeaf, To: firstLeaf + 2}}, TakesLeases: true, Emit: func(e watch.Event) {
		if e.Kind == watch.Up {
			ups = append(ups, e.Gateway.ID)
		}
	}}
	f.leaves[0].PowerCut()
	f.members[0].Drive(func(now base.Time, g *gateway.Gateway) { f.must(g.Watch(now, request)) })
	if f.RunFor(5 * time.Second); len(ups) != 2 {
		t.Fatalf("by their leases, %v are up", ups)
	}
	ups = nil
	for _, n := range f.leaves[:2] {
		f.members[0].Drive(func(now base.Time, g *gateway.Gateway) { g.DoubtLease(now, n.ID(), now) })
	}
	if f.RunFor(time.Minute); !slices.Equal(ups, []skipplus.ID{f.leaves[1].ID()}) {
		t.Errorf("%v are up again", ups)
	}
}

func TestTwoLeavesWithOneIDDoNotSettleAtTwoHostsOfASite(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 40})
	twins := f.leaves[:8]
	for _, n := range twins {
		clone := f.addLeaf()
		clone.Config.ID = n.ID()
		f.start(clone)
	}
	f.RunFor(4 * keepalive)
	for range 40 {
		f.RunFor(10 * time.Second)
		for _, n := range twins {
			if answer := f.members[0].Lookup(n.ID()); answer.Outcome == search.Found && len(answer.Conflict) == 0 {
				t.Fatalf("at %v, %v is found with no conflict", f.Now(), n.ID())
			}
		}
	}
}

func TestAWatchKeepsNoTwinThatHasStoppedBesideASlowOne(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	slow, brief := f.leaves[0], f.addLeaf()
	f.slowDown(f.leaves[:1])
	slow.nat.timeout, brief.Config.ID = 2*longKeepalive, slow.ID()
	f.Block(f.leaves[len(f.leaves)-1:], f.site(0))
	last := f.followAt(f.members[0], firstThreeLeaves)
	f.RunFor(time.Minute)
	f.start(brief)
	f.RunFor(time.Minute)
	f.wipe(f.site(1))
	brief.PowerCut()
	f.Block(f.leaves[:1], f.site(1))
	if f.RunFor(time.Minute); last[slow.ID()].Kind == watch.Up && last[slow.ID()].Run != slow.LeafStatus().Run {
		t.Errorf("it ends with %+v", last[slow.ID()])
	}
}

func TestAFleetThatHasGivenUpItsHostsMarksNothing(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 2})
	gone, member := f.leaves[0], f.Add(f.leaves[1].ID(), FieldLink)
	cutPower(slices.Concat(f.leaves, f.hosts))
	f.start(member)
	f.hosts[0].Config.Host = nil
	f.start(f.hosts[0])
	f.RunFor(30 * time.Second)
	f.mustDeny(gone, true)
	f.retire(gone)
	f.retire(f.hosts[1])
	f.RunFor(time.Minute)
	f.mustList(allLeaves, false, []*Node{member})
	member.PowerCut()
	f.RunFor(30 * time.Second)
	f.mustDeny(member, false)
}

func TestAnEarlierRunsLongLeaseDoesNotKeepALeafUp(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.slowDown(f.leaves[:1])
	next := f.addLeaf()
	next.Config.ID = f.leaves[0].ID()
	var last watch.Kind
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{skipplus.Only(next.ID())}, Told: func(_ time.Duration, e watch.Event) {
		if e.Kind <= watch.Down {
			last = e.Kind
		}
	}})
	f.RunFor(5 * time.Second)
	f.leaves[0].PowerCut()
	f.start(next)
	f.RunFor(time.Minute)
	next.PowerCut()
	if f.RunFor(leaseLasts + 15*time.Second); last == watch.Up {
		t.Error("it is still up")
	}
}
