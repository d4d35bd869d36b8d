package health_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/health"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// leafFleet has more leaves in a row than a page holds. Every other one is behind NAT.
type leafFleet struct {
	*fleet
	members, hosts, leaves []*sim.Node
}

func newLeafFleet(t *testing.T) *leafFleet {
	const members, hosts, leaves = 12, 4, 100
	t.Parallel()
	f := &leafFleet{fleet: &fleet{World: sim.NewWorld(sim.Settings{Seed: *seed})}}
	add := func(id skipplus.ID) *sim.Node {
		n := f.Add(id, link.Profile{DelayMs: 20})
		n.Config.Version = "new"
		f.commission(n)
		return n
	}
	for i := range skipplus.ID(members) {
		f.members = append(f.members, add(i<<32))
	}
	for i := range skipplus.ID(hosts) {
		f.hosts = append(f.hosts, add(hostid.Reserved.From+i))
		f.hosts[i].MakeHost()
	}
	for i := range skipplus.ID(leaves) {
		n := add(5<<32 + 1 + i)
		if n.MakeLeaf(sim.LeafSettings{Keepalive: leaf.DefaultKeepalive}); i%2 == 0 {
			n.PutBehindNAT(scenario.DefaultNATTimeout)
		}
		f.leaves = append(f.leaves, n)
	}
	f.leaves[7].Config.Version = "old"
	if err := f.Converge(slices.Concat(f.members, f.hosts)); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *leafFleet) settle(t *testing.T) {
	if err := f.SettleLeaves(f.leaves); err != nil {
		t.Fatal(err)
	}
}

func (f *leafFleet) surveyAll(t *testing.T, asker *sim.Node) health.Tally {
	return f.survey(t, asker, skipplus.WholeLine, func(time.Duration) {})
}

func (f *leafFleet) received() (datagrams uint64) {
	for _, n := range f.leaves {
		datagrams += n.Counters().ReceivedDatagrams
	}
	return datagrams
}

func warned(tally health.Tally, code base.WarningCode) []skipplus.ID {
	if set := tally.Warnings[string(code)]; set != nil {
		return slices.Sorted(slices.Values(set.IDs))
	}
	return nil
}

func TestHostsAnswerASurveyForTheirLeavesAtNoCostToThose(t *testing.T) {
	f := newLeafFleet(t)
	f.settle(t)
	f.leaves[4].PutBehindNAT(12 * time.Second)
	f.RunFor(5 * leaf.DefaultKeepalive)
	for _, asker := range []*sim.Node{f.members[0], f.hosts[0]} {
		before, began := f.received(), f.Now()
		tally := f.surveyAll(t, asker)
		if tally.Answered != len(f.Nodes()) || len(tally.Unanswered)+len(tally.Unlisted) > 0 || tally.Partitioned {
			t.Fatalf("got %+v", tally)
		}
		if old := tally.Versions["old"]; old == nil || !slices.Equal(old.IDs, []skipplus.ID{f.leaves[7].ID()}) {
			t.Errorf("the old version is run by %v", old)
		}
		if got := warned(tally, base.WarnShortBinding); len(tally.Warnings) != 1 || !slices.Equal(got, []skipplus.ID{f.leaves[4].ID()}) {
			t.Errorf("the warnings are %v", tally.Warnings)
		}
		if got := f.received() - before; f.Now()-began > leaf.DefaultKeepalive/4 || got >= uint64(len(f.leaves)) {
			t.Errorf("the leaves got %d datagrams in %v", got, f.Now()-began)
		}
	}
}

func TestHostsThatAreUnsureMarkASurveyAndHideNobody(t *testing.T) {
	f := newLeafFleet(t)
	f.settle(t)
	for _, n := range append(f.hosts, f.leaves[0]) {
		n.PowerCut()
	}
	for _, n := range f.hosts {
		n.Start(f.members[0].Address())
	}
	f.RunFor(time.Minute)
	if tally := f.surveyAll(t, f.members[0]); tally.Answered != len(f.Nodes())-1 || len(tally.Unlisted) > 0 || !tally.Partitioned {
		t.Errorf("got %+v", tally)
	}
}

func TestAGatewayThatMissesTwoHostsIsCountedOnce(t *testing.T) {
	f := newLeafFleet(t)
	f.settle(t)
	f.hosts[0].PowerCut()
	f.hosts[2].PowerCut()
	f.RunFor(time.Minute)
	got := warned(f.surveyAll(t, f.members[0]), base.WarnHostMissing)
	if !slices.Contains(got, f.hosts[1].ID()) || len(slices.Compact(slices.Clone(got))) < len(got) {
		t.Errorf("%v miss a host", got)
	}
}

func hasWarning(n *sim.Node, code base.WarningCode) bool {
	return slices.ContainsFunc(n.Status().Warnings, func(w base.Warning) bool { return w.Code == code })
}

func TestAMemberThatAsksInVainWarnsOfTheHosts(t *testing.T) {
	f := newLeafFleet(t)
	f.settle(t)
	asker := f.members[0]
	expect := func(when string, want bool) {
		t.Helper()
		call := sim.RangeCall(skipplus.Prefix(5<<32, 32))
		call.Timeout = 10 * time.Second
		asker.Ask(0, call)
		if f.RunFor(call.Timeout); hasWarning(asker, base.WarnNoHost) != want {
			t.Errorf("%s, it warns %v", when, asker.Status().Warnings)
		}
	}
	expect("at first", false)
	for _, n := range f.hosts {
		n.PowerCut()
	}
	expect("with all hosts off", true)
	f.hosts[0].Start(asker.Address())
	f.RunFor(5 * time.Second)
	expect("with one back", false)
}

func TestASurveyShowsMembersThatShouldBeLeaves(t *testing.T) {
	f := newLeafFleet(t)
	seeds := []netip.AddrPort{f.hosts[0].Address(), f.hosts[1].Address()}
	unreachable, onAPN := f.Add(3<<32+1, sim.FieldLink), f.Add(8<<32+1, sim.FieldLink)
	unblock := f.Block(f.Nodes(), []*sim.Node{unreachable})
	f.Block([]*sim.Node{onAPN}, f.members)
	f.Block(f.members, []*sim.Node{onAPN})
	f.commission(onAPN)
	unreachable.Start(seeds...)
	onAPN.Start(seeds...)
	for range 3 {
		f.RunFor(5 * time.Minute)
		tally := f.surveyAll(t, f.members[0])
		if got := warned(tally, base.WarnHostsOnly); !slices.Equal(got, []skipplus.ID{onAPN.ID()}) {
			t.Errorf("at %v, %v reach only hosts", f.Now(), got)
		}
		named := f.hosts[0].HostStatus().KeptOut
		if !slices.Contains(warned(tally, base.WarnKeptOut), f.hosts[0].ID()) || len(named) != 1 || named[0].ID != unreachable.ID() {
			t.Errorf("at %v, the host names %v, and the warnings are %v", f.Now(), named, tally.Warnings)
		}
	}
	unreachable.PowerCut()
	unblock()
	unreachable.MakeLeaf(sim.LeafSettings{Keepalive: leaf.DefaultKeepalive})
	unreachable.Start(seeds...)
	if f.RunFor(4 * time.Minute); slices.ContainsFunc(f.hosts, func(n *sim.Node) bool { return hasWarning(n, base.WarnKeptOut) }) {
		t.Error("a host still names one that has become a leaf")
	}
}

func (f *fleet) commission(n *sim.Node) {
	n.Config.Commissioned = func(c gateway.Commission) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.asked = append(f.asked, job{n, c})
	}
}
