package node

import (
	"net/netip"
	"time"
)

const (
	// settledResolveAge is how long a seed's name holds once the gateway is in and all of the name have answered.
	settledResolveAge = 10 * time.Minute
	// fleetResolveGap is the least time between the lookups that a whole fleet makes of a name that has not.
	fleetResolveGap = 10 * time.Millisecond
)

func (n *Node) setSeeds(all []netip.AddrPort, byName [][]netip.AddrPort) {
	n.call(func() {
		n.coreConfig.Seeds, n.coreConfig.SeedNames = all, byName
		n.role.SetSeeds(n.now, all, byName...)
	})
}

// resolveAge returns how long the last lookup of a name holds, given its addresses.
func (n *Node) resolveAge(addresses []netip.AddrPort) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.isLeaf() && !n.role.Isolated():
		return leafResolveAge
	case !n.seen.joined || n.seen.stable == 0:
		return 0
	case len(addresses) > 0 && !n.role.AnySeedSilent(addresses):
		return settledResolveAge
	}
	// Its neighbors may be only its own site, and the name the way to its fleet.
	return min(fleetResolveGap*time.Duration(n.role.Status(n.now).Reach.Now), settledResolveAge)
}
