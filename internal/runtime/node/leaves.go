package node

import (
	"cmp"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/runtime/resolve"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	// HostBudget is a host's default. Under field load, that serves the site of a fleet of 8,000 in a storm.
	HostBudget = 4096
	// leafResolveAge is how long a seed's name holds for a leaf that has a lease. It pays for each lookup.
	leafResolveAge = 24 * time.Hour
	// dropsEvery is how often a host reads its socket's count of those.
	dropsEvery = 250 * time.Millisecond
)

// Leaves are the settings that make a gateway a leaf or a host. The zero value makes it neither.
type Leaves struct {
	Leaf, Host bool
	// Keepalive is a leaf's time between them. A host goes by each leaf's, and ignores its own.
	Keepalive time.Duration
	// MonthlyMB, unless zero, is a leaf's data plan.
	MonthlyMB float64
	// HostAddress, as HOST:PORT, is where leaves reach a host, if that is not where members do.
	HostAddress string
}

// DefaultBudget returns that of a gateway with these settings.
func (l Leaves) DefaultBudget() int {
	if l.Host {
		return HostBudget
	}
	return gateway.DefaultBudget
}

// applyLeaves checks those settings, and adds them to the core's.
func (c Config) applyLeaves(core *gateway.Config) error {
	l, keepalive := c.Leaves, cmp.Or(c.Leaves.Keepalive, leaf.DefaultKeepalive)
	switch {
	case !l.Leaf && !l.Host && hostid.Reserved.Contains(c.ID) && c.DataDir != "" && !store.Used(c.DataDir):
		return invalid.Errorf("%s is among the ids of hosts: add --host, or give this new member another id", c.ID)
	case l == Leaves{}:
		return nil
	case l.Leaf && l.Host:
		return invalid.Errorf("a gateway cannot be both a leaf and a host")
	case l.MonthlyMB != 0 && !l.Leaf:
		return invalid.Errorf("only a leaf has a monthly plan")
	case l.HostAddress != "" && !l.Host:
		return invalid.Errorf("only a host has an address for leaves")
	case !l.Leaf && !l.Host:
		return invalid.Errorf("only a leaf or a host has a keep-alive")
	case keepalive < leaf.MinKeepalive || keepalive > leaf.MaxKeepalive:
		return invalid.Errorf("keep-alive %s is not from %s to %s", keepalive, leaf.MinKeepalive, leaf.MaxKeepalive)
	case l.Leaf:
		return c.applyLeaf(core, keepalive)
	case !hostid.Valid(c.ID):
		first := hostid.Reserved.From
		return invalid.Errorf("%s is not a host's id: %s and %s are two sites that serve every leaf", c.ID, first,
			first+1)
	}
	core.Host = &gateway.HostConfig{}
	var err error
	if l.HostAddress != "" {
		core.Host.Address, err = resolve.AdvertisedAddress(l.HostAddress, core.Address)
	}
	return err
}

func (c Config) applyLeaf(core *gateway.Config, keepalive time.Duration) error {
	switch {
	case hostid.Reserved.Contains(c.ID):
		return invalid.Errorf("%s is among the ids of hosts, so a leaf cannot have it", c.ID)
	case len(c.Seeds) == 0:
		return invalid.Errorf("a leaf needs seeds: give the address of a host in each site")
	case len(c.Picture) > 0 || len(c.Inventory) > 0:
		return invalid.Errorf("a leaf cannot watch, so it takes no picture or inventory")
	}
	core.Leaf = &leaf.Settings{Keepalive: keepalive}
	if c.Leaves.MonthlyMB == 0 {
		return nil
	}
	var err error
	if core.Leaf.Plan, err = leaf.NewPlan(c.Leaves.MonthlyMB, keepalive, c.mayUseIPv6(core.Address)); err != nil {
		return invalid.Errorf("%w", err)
	}
	return nil
}

// mayUseIPv6 reports whether a plan must allow for its larger headers.
func (c Config) mayUseIPv6(listen netip.AddrPort) bool {
	for _, seed := range c.Seeds {
		address, err := netip.ParseAddrPort(seed)
		if err != nil || !address.Addr().Is4() {
			return !listen.Addr().Is4()
		}
	}
	return false
}

// drops is the socket's count of them, when it was last read.
type drops struct {
	count  uint32
	readAt base.Time
}

func (n *Node) isLeaf() bool { return n.coreConfig.Leaf != nil }

// startRole follows the start of a core. A leaf's core is never driven, and stands for its lack of a table.
func (n *Node) startRole(config gateway.Config) {
	n.role = n.core
	if config.Leaf != nil {
		n.role = gateway.NewLeaf(n.now, config, (*driver)(n))
	}
}

// serveLeaves has a host answer each leaf from the address that it has called.
func (n *Node) serveLeaves(core *gateway.Config) {
	if core.Host != nil {
		core.Host.Serves = n.outlet.ServeLeaves(core.Host.Address.Addr())
	}
}

func (d *driver) Arrive(from netip.AddrPort, datagram []byte, waited time.Duration) {
	(*Node)(d).arrive(from, datagram, waited)
}

// noticeDrops tells a host what its socket has had no room for.
func (n *Node) noticeDrops() {
	if n.coreConfig.Host == nil || n.now-n.drops.readAt < dropsEvery {
		return
	}
	count := n.outlet.Socket().Dropped()
	if count > n.drops.count { // A new socket counts from zero.
		n.core.Dropped(int(count - n.drops.count))
	}
	n.drops = drops{count, n.now}
}
