package sim

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// listenLimit is how long, beyond two keep-alives, a warm-up waits for the hosts to listen.
const listenLimit = 10 * time.Minute

// LeafSettings make a node a leaf.
type LeafSettings = leaf.Settings

// MakeLeaf has the node run as a leaf from its next start on, whose seeds must be hosts.
func (n *Node) MakeLeaf(settings LeafSettings) { n.leaf, n.world.hasLeaves = &settings, true }

// MakeHost has the node run as a host from its next start on.
func (n *Node) MakeHost() { n.Config.Host, n.world.hasLeaves = &host.Config{}, true }

// IsLeaf reports whether MakeLeaf was called.
func (n *Node) IsLeaf() bool { return n.leaf != nil }

// LeafStatus returns that of a leaf, which is zero while it is off.
func (n *Node) LeafStatus() leaf.Status {
	if core, ok := n.core.(leafCore); ok {
		return *core.Status(max(n.now, n.world.now) + n.clockOffset).Leaf
	}
	return leaf.Status{}
}

// HostStatus returns that of a host, which is zero while it is off.
func (n *Node) HostStatus() (status host.Status) {
	if g := n.current(); g != nil {
		status, _, _ = g.Hosting()
	}
	return status
}

// LeafList returns the gateway's, which is empty while it is off.
func (n *Node) LeafList() gateway.LeafList {
	if g := n.current(); g != nil {
		return g.LeafList()
	}
	return gateway.LeafList{}
}

// leafDisk is what a gateway stores about leaves. Each part is saved as soon as it changes.
type leafDisk struct {
	list    gateway.LeafList
	hosting host.Saved
	// clockOffset is its machine's. The leases are stored by the world's clock.
	clockOffset *time.Duration
	// hosts are a leaf's own.
	hosts []wire.Pointer
}

func (d *leafDisk) recall(config *gateway.Config) {
	config.LeafList = d.list
	if config.Host != nil {
		config.Host = &host.Config{Address: config.Host.Address, Saved: d.hosting}
	}
	if config.Host != nil && d.clockOffset != nil {
		config.Host.Saved.Leases = host.Shifted(d.hosting.Leases, *d.clockOffset, true)
	}
}

// saveLeaves comes at the end of a run, and before a disk is copied.
func (n *Node) saveLeaves() {
	if core, ok := n.core.(leafCore); ok {
		n.disk.leaves.hosts = core.Hosts()
	} else if g := n.current(); g != nil {
		n.disk.leaves.list = g.LeafList()
		_, n.disk.leaves.hosting, _ = g.Hosting()
		n.disk.leaves.hosting.Leases = host.Shifted(n.disk.leaves.hosting.Leases, -n.clockOffset, true)
		n.disk.leaves.clockOffset = &n.clockOffset
	}
}

func (n *Node) newLeaf(config gateway.Config) leafCore {
	config.Leaf, config.Remembered, config.Machine = n.leaf, n.disk.leaves.hosts, leafMachine{node: n}
	return leafCore{gateway.NewLeaf(n.clock(), config, driver{n})}
}

// leafMachine has the two methods that a leaf calls.
type leafMachine struct {
	session.Machine
	node *Node
}

func (m leafMachine) SourceFor(netip.AddrPort) netip.AddrPort { return m.node.address }
func (leafMachine) Reached(netip.AddrPort)                    {}

// leafCore is a leaf where the simulator expects a member. It has no table, so what concerns one does nothing.
type leafCore struct{ *gateway.Leaf }

func (leafCore) Lagged(_, _ base.Time)                                {}
func (leafCore) Fulfill(base.Time, gateway.Commission, wire.Findings) {}
func (leafCore) Introduce(base.Time, []wire.Pointer)                  {}
func (leafCore) Plant(base.Time, []contact.Planted, bool)             {}
func (leafCore) TableSize() (stable, temporary int)                   { return 0, 0 }
func (leafCore) Fleet() gateway.FleetMemory                           { return gateway.FleetMemory{} }
func (leafCore) Roster() gateway.Roster                               { return gateway.Roster{} }
func (leafCore) RosterTrusted() bool                                  { return false }

// GiveLeafLists puts on the disk of each member that these hosts and leaves have long been in the fleet.
func GiveLeafLists(members, leaves []*Node) {
	var hosts []leaflist.Host
	for _, n := range members {
		if n.Config.Host != nil {
			hosts = append(hosts, leaflist.Host{
				Pointer: n.Pointer(), ForLeaves: cmp.Or(n.Config.Host.Address, n.address),
			})
		}
	}
	entries := make([]leaflist.Leaf, len(leaves))
	for i, n := range leaves {
		entries[i] = leaflist.Leaf{ID: n.ID(), Keepalive: n.leaf.Keepalive}
	}
	slices.SortFunc(entries, func(a, b leaflist.Leaf) int { return cmp.Compare(a.ID, b.ID) })
	list := leaflist.Listing(hosts, entries)
	for _, n := range members {
		n.disk.leaves.list = list
	}
}

// SettleLeaves starts leaves in a fleet that has converged, and runs until they have joined and the hosts listen.
func (w *World) SettleLeaves(leaves []*Node) error {
	hosts := slices.DeleteFunc(w.Up(), func(n *Node) bool { return n.Config.Host == nil })
	if len(hosts) == 0 {
		return nil
	}
	w.startLeaves(leaves, addressesOf(hosts))
	unjoined := func(n *Node) bool { return !n.LeafStatus().Joined }
	// One that has no leaf to hear never listens.
	deaf := func(n *Node) bool { return len(leaves) > 0 && !n.HostStatus().Listening }
	limit := listenLimit
	for _, n := range leaves {
		limit = max(limit, listenLimit+2*n.leaf.Keepalive)
	}
	for began := w.now; slices.ContainsFunc(hosts, deaf) && w.now-began < limit; {
		w.RunFor(time.Second)
	}
	if i := slices.IndexFunc(leaves, unjoined); i >= 0 {
		return fmt.Errorf("leaf %v has not joined: %+v", leaves[i].ID(), leaves[i].LeafStatus())
	}
	return nil
}

// warmUpAll is warmUp for a fleet that may have leaves.
func (w *World) warmUpAll(members, leaves []*Node) error {
	if w.hasLeaves {
		GiveLeafLists(members, leaves)
	}
	if err := w.warmUp(members); err != nil {
		return err
	}
	return w.SettleLeaves(leaves)
}

// startLeaves spreads them over a few seconds.
func (w *World) startLeaves(leaves []*Node, seeds []netip.AddrPort) {
	const batches, gap = 50, 100 * time.Millisecond
	for batch := range slices.Chunk(leaves, len(leaves)/batches+1) {
		for _, n := range batch {
			n.Start(seeds...)
		}
		w.RunFor(gap)
	}
}

func addressesOf(nodes []*Node) (addresses []netip.AddrPort) {
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}
