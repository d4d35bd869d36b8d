package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// leafLog is what a watch has been told, as words.
type leafLog struct {
	*leafFleet
	words []string
}

func (f *leafFleet) watchAt(origin *Node, ids skipplus.Range) *leafLog {
	log := &leafLog{leafFleet: f}
	origin.Watch(Watch{Ranges: []skipplus.Range{ids}, Told: func(_ time.Duration, e watch.Event) {
		word := [...]string{"up", "suspect", "down", "synced", "stale"}[e.Kind]
		if e.Kind <= watch.Down {
			word = fmt.Sprintf("%s %x", word, uint32(e.Gateway.ID))
		}
		if e.Kind == watch.Down {
			word += " " + e.Reason
		}
		if e.Partitioned {
			word += " marked"
		}
		if e.Kind != watch.Suspect {
			log.words = append(log.words, word)
		}
	}})
	return log
}

// expect runs for a while, and wants just these words since the last time, in any order.
func (l *leafLog) expect(within time.Duration, want ...string) {
	l.t.Helper()
	l.RunFor(within)
	if !slices.Equal(slices.Sorted(slices.Values(l.words)), slices.Sorted(slices.Values(want))) {
		l.t.Fatalf("by %v the watch was told %q, want %q", l.Now(), l.words, want)
	}
	l.words = nil
}

var firstThreeLeaves = skipplus.Range{From: firstLeaf, To: firstLeaf + 4}

func TestAWatchTellsOfLeavesAsTheyComeAndGo(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 40})
	log := f.watchAt(f.members[0], skipplus.Range{From: firstLeaf - 1, To: firstLeaf + 4})
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")

	f.leaves[0].LastGasp()
	f.leaves[1].Stop()
	log.expect(2*time.Second, "down 0 power", "down 2 left")
	f.leaves[2].PowerCut()
	log.expect(14 * time.Second)
	log.expect(31*time.Second, "down 4 silent")

	f.start(f.leaves[0])
	log.expect(2*time.Second, "up 0")
	f.start(f.leaves[0])
	log.expect(2*time.Second, "up 0")
	newcomer := f.addLeaf()
	newcomer.Config.ID = firstLeaf + 1
	f.start(newcomer)
	log.expect(10*time.Second, "up 1")
	log.expect(2 * time.Minute)

	second := f.watchAt(f.members[0], firstThreeLeaves)
	second.expect(5*time.Second, "up 0", "up 1", "synced")
	log.expect(0)
}

func TestAWatchCostsLeavesNothing(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 40})
	f.watchAt(f.members[0], skipplus.WholeLine)
	f.watchAt(f.hosts[0], skipplus.WholeLine)
	// That is two exchanges of 102 bytes in each keep-alive.
	if used := f.monthlyMB(f.leaves, 10*keepalive); used > 21.2 {
		t.Errorf("a watched leaf used %.2f MB a month", used)
	}
}

func TestAWatchOutlastsASiteAndMarksTheLossOfTheCarrier(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	cutPower(f.site(0))
	f.leaves[0].PowerCut()
	log.expect(time.Minute, "down 0 silent")

	mend := f.sever(f.leaves, f.hosts)
	log.expect(time.Minute, "down 2 silent marked", "down 4 silent marked", "stale", "synced marked")
	mend()
	log.expect(30*time.Second, "up 2", "up 4")
	log.expect(listensAfter, "stale", "synced")
}

func TestTheMarkOfAWatchHoldsOnlyForItsLeavesWhileEveryHostIsOff(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 3})
	var marks []watch.Event
	watched := skipplus.Range{To: allLeaves.To}
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{watched}, Told: func(_ time.Duration, e watch.Event) {
		if e.Partitioned {
			marks = append(marks, e)
		}
	}})
	f.RunFor(10 * time.Second)
	cutPower(f.hosts)
	f.RunFor(time.Minute)
	general := func(e watch.Event) bool { return e.Leaves == nil }
	if len(marks) < 4 || marks[0].Kind != watch.Synced || slices.ContainsFunc(marks, general) {
		t.Errorf("the marked events are %+v", marks)
	}
}

func TestALeafThatIsDownWithTheMarkAndDiesAsItReturnsKeepsNoWatchStale(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 1})
	n, log := f.leaves[0], f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "synced")
	n.PowerCut()
	log.expect(time.Minute, "stale", "synced marked", "down 0 silent marked")
	f.Block(f.hosts, f.leaves)
	f.start(n)
	f.RunFor(time.Second / 2)
	n.PowerCut()
	log.expect(leaseLasts)
}

// The way from the only host with a lease fails during a check, and is back before the feed misses it.
func TestAWatchChecksAgainALeafWhoseHostHasMissedTheCheck(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 1})
	f.sever(f.leaves, f.site(0))
	f.RunFor(leaseLasts)
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(3*time.Second, "up 0", "synced")
	mend := f.Block(f.site(1), f.members[:1])
	f.watchAt(f.members[0], firstThreeLeaves) // so that it checks
	log.expect(9*time.Second, "stale", "synced marked", "down 0 silent marked")
	mend()
	log.expect(20*time.Second, "up 0", "stale", "synced")
}

func TestAWatcherThatIsCutOffTellsNoLeafDown(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	heal := f.Partition(f.members[:1])
	f.leaves[0].Stop()
	log.expect(2*time.Minute, "stale")
	heal()
	f.RunFor(time.Minute)
	log.words = slices.DeleteFunc(log.words, func(word string) bool {
		return word == "stale" || word == "synced marked"
	})
	log.expect(0, "down 0 left", "synced")
}

func TestAWatchedMemberThatBecomesALeafAndBackIsNeverDownWhileItRuns(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	n := f.members[5]
	log, up := f.watchAt(f.members[0], skipplus.Only(n.ID())), fmt.Sprintf("up %x", uint32(n.ID()))
	log.expect(5*time.Second, up, "synced")
	for _, role := range []*LeafSettings{{Keepalive: keepalive}, nil, {Keepalive: keepalive}} {
		n.PowerCut()
		n.leaf = role
		f.start(n)
		f.RunFor(2 * leaseLasts)
		told := slices.DeleteFunc(log.words, func(word string) bool { return word == "stale" || word == "synced" })
		if len(told) == 0 || told[len(told)-1] != up {
			t.Fatalf("as a leaf (%t), the watch was told %q", role != nil, told)
		}
		log.words = nil
	}
}

func TestALeafThatHearsNoHostDoesNotKeepAWatchStale(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	newcomer := f.addLeaf()
	newcomer.Config.ID, newcomer.Config.Profile, f.leaves[0].Config.Profile = firstLeaf+1, []byte("new"), []byte("old")
	f.start(f.leaves[0])
	f.RunFor(time.Second)
	f.Block(f.hosts, []*Node{newcomer, f.leaves[0]})
	f.start(newcomer)
	f.RunFor(leaseLasts)
	f.start(f.hosts...)
	f.RunFor(listensAfter)
	f.watchAt(f.members[0], firstThreeLeaves).expect(5*time.Second, "up 2", "up 4", "synced")
}

func TestAWatchAtAHostWithAnEmptyDiskWaitsForTheList(t *testing.T) {
	const listed = 30_000 // so that the list takes a while to fetch
	f := unstartedLeafFleet(t, leafShape{hostsPerSite: 1})
	ids := make([]leaflist.Leaf, listed)
	for i := range ids {
		ids[i] = leaflist.Leaf{ID: firstLeaf + skipplus.ID(i)<<40, Keepalive: keepalive}
	}
	for _, n := range slices.Concat(f.members, f.hosts) {
		n.disk.leaves.list = leaflist.Listing(nil, ids)
	}
	f.must(f.warmUp(slices.Concat(f.members, f.hosts)))
	f.RunFor(time.Minute)
	origin := f.hosts[0]
	origin.PowerCut()
	origin.SetDisk(nil)
	f.Degrade([]*Node{origin}, link.Profile{KbitS: 64})
	f.start(origin)
	log := f.watchAt(origin, skipplus.Only(ids[listed-1].ID))
	synced := func(word string) bool { return strings.HasPrefix(word, "synced") }
	if !f.RunUntil(3*time.Minute, func() bool { return slices.ContainsFunc(log.words, synced) }) {
		t.Fatalf("the watch was told %q", log.words)
	}
	if !origin.LeafList().Has(ids[listed-1].ID) {
		t.Errorf("it was told %q before its gateway knew of the leaf", log.words)
	}
}

func TestKeepalivesThatLayInAHostsSocketBringNoDeadLeafUp(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	f.hosts[0].Pause()
	f.RunFor(keepalive + 2*time.Second)
	f.leaves[0].PowerCut()
	log.expect(time.Minute, "down 0 silent")
	f.hosts[0].Resume()
	f.RunFor(listensAfter)
	if slices.Contains(log.words, "up 0") {
		t.Errorf("the watch was told %q", log.words)
	}
}

func TestAWatchHeedsAGoodbyeThatReachesOnlyOneSite(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	f.Block(f.leaves[:1], f.site(hostid.FirstSite(f.leaves[0].ID())))
	f.leaves[0].Stop()
	log.expect(time.Second, "down 0 left")
	// The other site's lease lives on, and must not bring it up at the next check.
	f.watchAt(f.members[0], firstThreeLeaves).expect(2*time.Second, "up 2", "up 4", "synced")
	log.expect(leaseLasts)
}

// The best host's answers are lost, so the leaf moves to another, and has a lease at both.
func TestAGoodbyeEndsTheLeaseAtAHostThatIsNotTheHolder(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 2, leaves: 30})
	n := f.leaves[0]
	site := f.site(hostid.FirstSite(n.ID()))
	ranking := hostid.Rank(n.ID(), []skipplus.ID{site[0].ID(), site[1].ID()})
	best := slices.DeleteFunc(site, func(host *Node) bool { return !ranking.First(host.ID()) })
	f.Block(best, f.leaves[:1])
	f.RunFor(keepalive + 5*time.Second)
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(2*time.Second, "up 0", "up 2", "up 4", "synced")
	n.Stop()
	log.expect(time.Second, "down 0 left")
	log.expect(3 * time.Second) // so that no news is left for the next watch
	f.watchAt(f.members[1], firstThreeLeaves).expect(2*time.Second, "up 2", "up 4", "synced")
}

func TestAMemberWithADeadLeafsIDKeepsNoWatchStale(t *testing.T) {
	f, log := watchedLeafFallsSilent(t)
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	log.expect(10*time.Second, "up 0")
	second := f.watchAt(f.members[0], firstThreeLeaves)
	second.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	log.expect(30 * time.Second)
	// The second has never been told of the leaf, so it must hear of the member's end. The leaf's lease marks that.
	member.Stop()
	second.RunFor(2 * time.Second)
	if !slices.Contains(second.words, "down 0 left marked") {
		t.Errorf("the second watch was told %q", second.words)
	}
}

func TestASilentLeafMakesNoWatchStaleThoughOthersHaveComeAndGone(t *testing.T) {
	f, log := watchedLeafFallsSilent(t)
	f.watchAt(f.members[0], allMembers)
	f.start(f.hosts[hostid.FirstSite(f.leaves[0].ID())]) // so that it checks
	log.expect(30 * time.Second)
}

// watchedLeafFallsSilent returns once the first leaf is dead and overdue, with over a minute left of its lease.
func watchedLeafFallsSilent(t *testing.T) (*leafFleet, *leafLog) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	log := f.watchAt(f.members[0], firstThreeLeaves)
	log.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	f.Block(f.hosts, f.leaves[:1]) // It then asks for the slow lease.
	f.RunFor(leaseLasts + 5*time.Second)
	f.leaves[0].PowerCut()
	log.expect(leaseLasts)
	return f, log
}

// The new watch hears of the member first, and then of the leaf, whose keep-alive is not yet overdue.
func TestAWatchEndsWithTheAddressOfAMemberThatHasADeadLeafsID(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	f.leaves[0].PowerCut()
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	f.RunFor(3 * time.Second)
	mend := f.Block(f.hosts, f.members[:1])
	var last watch.Event
	f.members[0].Watch(Watch{Ranges: []skipplus.Range{firstThreeLeaves}, Told: func(_ time.Duration, e watch.Event) {
		if e.Gateway.ID == member.ID() {
			last = e
		}
	}})
	f.RunFor(2 * time.Second)
	mend()
	f.RunFor(leaseLasts)
	if last.Kind != watch.Up || last.Gateway != member.Pointer() {
		t.Errorf("its last event is %+v", last)
	}
}

func TestAWatchThatOpensAfterAGoodbyeThatOneSiteMissedLacksTheLeaf(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	// The third watch lies between the others, so its agent follows the same ids as before.
	f.watchAt(f.members[1], skipplus.Only(firstLeaf-1))
	f.watchAt(f.members[1], skipplus.Only(firstLeaf+5))
	f.RunFor(5 * time.Second)
	f.Block(f.leaves[:1], f.site(hostid.FirstSite(f.leaves[0].ID())))
	f.leaves[0].Stop()
	f.RunFor(2 * time.Second)
	for _, origin := range f.members[:2] {
		f.watchAt(origin, firstThreeLeaves).expect(2*time.Second, "up 2", "up 4", "synced")
	}
}

func TestASilentLeafWithASlowLeaseKeepsNoWatchStale(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 30})
	old := f.watchAt(f.members[0], firstThreeLeaves)
	old.expect(5*time.Second, "up 0", "up 2", "up 4", "synced")
	f.Block(f.site(0), f.leaves[:1])
	f.RunFor(2 * leaseLasts)
	f.leaves[0].PowerCut()
	f.RunFor(2 * leaseLasts)
	fresh := f.watchAt(f.members[0], firstThreeLeaves)
	fresh.expect(30*time.Second, "up 2", "up 4", "synced marked")
	old.expect(0)
	fresh.expect(listensAfter, "stale", "synced")
	old.expect(0, "down 0 silent")
}
