package node

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/resolve"
)

const (
	// settledResolveAge is how long a seed's name holds once the gateway is in and all of the name have answered.
	settledResolveAge = 10 * time.Minute
	// fleetResolveGap is the least time between the lookups that a whole fleet makes of a name that has not.
	fleetResolveGap = 10 * time.Millisecond
	// unresolvedAge is the longest that an isolated leaf waits to look up a name that has no address yet.
	unresolvedAge = 2 * time.Minute
)

// seedList is the seeds as the settings give them, while their names are being resolved.
type seedList struct {
	texts []string
	stop  func()
}

func (n *Node) followSeeds(texts []string, seeds resolve.Seeds) {
	list := &seedList{texts: slices.Clone(texts)}
	n.seeds = list
	use := func(all []netip.AddrPort, byName [][]netip.AddrPort) {
		n.call(func() {
			if n.seeds == list { // An earlier list's lookup may end late.
				n.setSeeds(all, byName)
			}
		})
	}
	list.stop = seeds.Follow(resolve.Follower{Log: n.log, Holds: n.resolveAge, Use: use})
}

// replaceSeeds lets each name that stays keep its addresses, in case DNS is down.
func (n *Node) replaceSeeds(texts []string, seeds resolve.Seeds) {
	n.seeds.stop()
	byName := seeds.Inherit(func(place int) []netip.AddrPort {
		before := slices.Index(n.seeds.texts, texts[place])
		if before < 0 || before >= len(n.coreConfig.SeedNames) {
			return nil
		}
		return n.coreConfig.SeedNames[before]
	})
	n.setSeeds(seeds.Addresses(), byName)
	n.keeper.SetSeeds(texts)
	n.followSeeds(texts, seeds)
}

func (n *Node) setSeeds(all []netip.AddrPort, byName [][]netip.AddrPort) {
	n.coreConfig.Seeds, n.coreConfig.SeedNames = all, byName
	n.role.SetSeeds(n.now, all, byName...)
}

// resolveAge returns how long the last lookup of a name holds, given its addresses.
func (n *Node) resolveAge(addresses []netip.AddrPort) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.isLeaf() && !n.role.Isolated():
		return leafResolveAge
	case n.isLeaf() && len(addresses) > 0:
		return n.role.Status(n.now).Leaf.NameAge
	case n.isLeaf():
		return min(n.role.Status(n.now).Leaf.NameAge, unresolvedAge)
	case !n.seen.joined || n.seen.stable == 0:
		return 0
	case len(addresses) > 0 && !n.role.AnySeedSilent(addresses):
		return settledResolveAge
	}
	// Its neighbors may be only its own site, and the name the way to its fleet.
	return min(fleetResolveGap*time.Duration(n.role.Status(n.now).Reach.Now), settledResolveAge)
}
