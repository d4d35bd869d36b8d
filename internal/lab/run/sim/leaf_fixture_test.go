package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const (
	keepalive = leaf.DefaultKeepalive
	// leaseLasts outlasts any ordinary lease, and listensAfter is L4's time until marks end.
	leaseLasts, listensAfter = keepalive + 16*time.Second, keepalive + 250*time.Second
	// The ids of leaves begin at firstLeaf, above those of all members.
	firstLeaf skipplus.ID = 1 << 32
)

var (
	hostLink = link.Profile{DelayMs: 20}
	// losslessLink keeps a test of a bound from depending on luck.
	losslessLink = link.Profile{DelayMs: 20, JitterMs: 5, KbitS: 1000}
	allLeaves    = skipplus.Prefix(firstLeaf, 32)
	allMembers   = skipplus.Prefix(0, 32)
)

// leafShape is what a leafFleet is made of.
type leafShape struct {
	hostsPerSite, leaves int
	// equip, if set, is shown each leaf before it starts.
	equip func(*Node)
}

// leafFleet has its hosts in the order of their ids, so the sites take turns. Its leaves are behind NAT.
type leafFleet struct {
	fleet
	members, hosts, leaves []*Node
}

// newLeafFleet returns one whose hosts listen.
func newLeafFleet(t *testing.T, shape leafShape) *leafFleet {
	t.Helper()
	f := unstartedLeafFleet(t, shape)
	f.must(f.warmUpAll(slices.Concat(f.members, f.hosts), f.leaves))
	return f
}

func unstartedLeafFleet(t *testing.T, shape leafShape) *leafFleet {
	return unstartedLeafFleetUnder(t, nil, shape)
}

// unstartedLeafFleetUnder gives each gateway a certificate, unless the authority is nil.
func unstartedLeafFleetUnder(t *testing.T, authority *issuer.Authority, shape leafShape) *leafFleet {
	t.Parallel()
	f := &leafFleet{fleet: fleet{NewWorld(Settings{Seed: 1, Certificates: authority != nil}), t}}
	f.Authority = authority
	for i := range 8 + 4*shape.hostsPerSite {
		f.members = append(f.members, f.Add(skipplus.ID((i+1)*idSpacing), FieldLink))
	}
	for i := range hostid.Sites * shape.hostsPerSite {
		f.addHost(hostid.Reserved.From + skipplus.ID(i))
	}
	for range shape.leaves {
		if n := f.addLeaf(); shape.equip != nil {
			shape.equip(n)
		}
	}
	return f
}

func (f *leafFleet) addHost(id skipplus.ID) *Node {
	n := f.Add(id, hostLink)
	n.Config.Budget = 256
	n.MakeHost()
	f.hosts = append(f.hosts, n)
	return n
}

func (f *leafFleet) addLeaf() *Node {
	n := f.Add(firstLeaf+skipplus.ID(2*len(f.leaves)), losslessLink)
	n.MakeLeaf(LeafSettings{Keepalive: keepalive})
	n.PutBehindNAT(scenario.DefaultNATTimeout)
	f.leaves = append(f.leaves, n)
	return n
}

func (f *leafFleet) site(number int) []*Node {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(n *Node) bool { return hostid.Site(n.ID()) != number })
}

// start boots a leaf with the hosts as its seeds, and any other with some members.
func (f *leafFleet) start(nodes ...*Node) {
	for _, n := range nodes {
		if n.IsLeaf() {
			n.Start(addressesOf(f.hosts)...)
		} else {
			n.Start(addressesOf(f.members[:3])...)
		}
	}
}

// sever blocks both ways.
func (f *leafFleet) sever(a, b []*Node) (mend func()) {
	there, back := f.Block(a, b), f.Block(b, a)
	return func() { there(); back() }
}

// patiently makes a call from the first member, with all of a client's time.
func (f *leafFleet) patiently(call *Call) search.Answer {
	call.Timeout = 10 * time.Second
	return f.members[0].await(call)
}

// mustList wants a range to be complete, with just these gateways, and with or without the mark.
func (f *leafFleet) mustList(ids skipplus.Range, marked bool, want []*Node) {
	f.t.Helper()
	answer := f.patiently(RangeCall(ids))
	same := len(answer.Members) == len(want)
	for i := 0; same && i < len(want); i++ {
		same = answer.Members[i].ID == want[i].ID()
	}
	if answer.Outcome != search.Complete || answer.Partitioned != marked || !same {
		f.t.Fatalf("at %v, want %d gateways and the mark %t, got %d: %v (%s), marked %t, unconfirmed %v",
			f.Now(), len(want), marked, len(answer.Members), answer.Outcome, answer.Reason, answer.Partitioned,
			answer.Unconfirmed)
	}
}

// scan lists all leaves each second for a while. With a long MaxAge it calls none, which would be a sign to the hosts.
func (f *leafFleet) scan(period time.Duration) []*Call {
	model := *RangeCall(allLeaves)
	model.MaxAge = time.Hour
	return f.finish(f.schedule(period, 1, f.members, model))
}

// mustNeverDeny wants no call to leave out one of some leaves without the mark.
func (f *leafFleet) mustNeverDeny(leaves []*Node, calls []*Call) {
	f.t.Helper()
	for _, call := range calls {
		for _, n := range leaves {
			if call.Answer.Outcome == search.Complete && !call.Answer.Partitioned && !lists(call.Answer, n) {
				f.t.Fatalf("at %v, %v denied %v without the mark", call.Ended, call.Origin.ID(), n.ID())
			}
		}
	}
}

func lists(answer search.Answer, n *Node) bool {
	for _, p := range answer.Members {
		if p.ID == n.ID() {
			return true
		}
	}
	return false
}

// monthlyMB runs for a while, and returns the mean use of some leaves.
func (f *leafFleet) monthlyMB(leaves []*Node, period time.Duration) float64 {
	used := func() (bytes float64) {
		for _, n := range leaves {
			bytes += float64(n.Meter().PacketBytes + n.Meter().ReceivedPacketBytes)
		}
		return bytes
	}
	before := used()
	f.RunFor(period)
	return (used() - before) / float64(len(leaves)) * float64(30*24*time.Hour) / float64(period) / 1e6
}
