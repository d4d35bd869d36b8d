package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestANewLeafWithARunningMembersIDJoinsOnlyOnceThatHasGone(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	member, n := f.members[5], f.addLeaf()
	n.Config.ID = member.ID()
	f.start(n)
	f.RunFor(time.Minute)
	f.mustWarn(n, base.WarnDuplicateID)
	if n.LeafStatus().Joined || f.members[0].LeafList().Has(n.ID()) {
		t.Fatal("it has joined, or is listed")
	}
	if used := f.monthlyMB([]*Node{n}, 5*time.Minute); used > 40 {
		t.Errorf("it uses %.0f MB a month meanwhile", used)
	}
	member.Stop()
	f.RunFor(2 * keepalive)
	f.mustJoin(n)
	if warnings := n.LeafStatus().Warnings; len(warnings) > 0 {
		t.Errorf("it still warns %v", warnings)
	}
}

func TestAMemberThatTakesARunningLeafsIDIsAConflict(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	n := f.leaves[0]
	member := f.Add(n.ID(), FieldLink)
	f.start(member)
	f.RunFor(2 * time.Minute)
	f.mustWarn(n, base.WarnDuplicateID)
	if answer := f.members[0].Lookup(n.ID()); !slices.Contains(answer.Conflict, member.Pointer()) {
		t.Errorf("the lookup names %v", answer.Conflict)
	}
	member.Stop()
	f.RunFor(15 * time.Second)
	if answer := f.members[0].Lookup(n.ID()); answer.Outcome != search.Found || len(answer.Conflict) > 0 {
		t.Errorf("after the member's stop: %+v", answer)
	}
}

func (f *leafFleet) retire(n *Node) {
	f.members[0].WriteRetirements(register.Retirement(n.ID(), register.Reversed(0), 1))
}

func (f *leafFleet) awaitWithdrawal(n *Node) {
	f.t.Helper()
	withdrawn := func(host *Node) bool { return host.LeafList().Withdrawn(n.ID()) }
	if !f.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(f.hosts, withdrawn) }) {
		f.t.Fatal("its entry stands")
	}
}

func TestARetiredLeafsFeederNeedsNoHostAndAnUndoingListsItAgain(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	gone, mistaken := f.leaves[0], f.leaves[1]
	log := f.watchAt(f.members[0], skipplus.Only(gone.ID()))
	log.expect(time.Second, "up 0", "synced")
	cutPower(f.leaves[:2])
	f.RunFor(leaseLasts)
	f.retire(gone)
	f.retire(mistaken)
	f.awaitWithdrawal(mistaken)
	f.members[0].WriteRetirements(register.Entry{Key: mistaken.ID(), Version: register.Reversed(register.Reversed(0))})
	f.RunFor(time.Minute)
	cutPower(f.hosts)
	f.RunFor(time.Minute)
	f.mustDeny(gone, false)
	f.mustDeny(mistaken, true)
	if slices.Contains(log.words, "synced marked") {
		t.Errorf("its watch was told %q", log.words)
	}
}

func TestALeafThatReturnsAsItsEntryIsWithdrawnJoinsOnlyOnceAllListItAgain(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	n := f.leaves[0]
	n.PowerCut()
	f.RunFor(leaseLasts)
	// One host misses all of it, and goes on taking the leaf for listed.
	f.sever(f.hosts[1:], slices.Concat(f.members, f.hosts[:1]))
	f.retire(n)
	f.awaitWithdrawal(n)
	f.RunFor(5 * time.Second)
	f.start(n)
	if !f.RunUntil(time.Minute, func() bool { return n.LeafStatus().Joined }) {
		t.Fatal("it has not joined")
	}
	for _, member := range f.members {
		if !member.LeafList().Has(n.ID()) {
			t.Fatalf("%v does not list it", member.ID())
		}
	}
	if register.IsRetired(f.hosts[0].current().Retirements().Get(n.ID()).Version) {
		t.Error("it is still retired")
	}
}

func TestALeafThatHasBecomeAMemberNeedsNoHostAnyMore(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 12})
	f.leaves[0].Stop()
	f.RunFor(time.Second)
	member := f.Add(f.leaves[0].ID(), FieldLink)
	f.start(member)
	f.awaitWithdrawal(member)
	f.RunFor(15 * time.Second)
	cutPower(append(f.hosts, member))
	f.RunFor(time.Minute)
	f.mustDeny(member, false)
}
