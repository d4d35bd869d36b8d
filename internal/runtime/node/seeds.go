package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Seed names are resolved with a growing pause, and seldom once the gateway is in and all of a name have answered.
const (
	firstResolvePause = time.Second
	lastResolvePause  = 20 * time.Second
	settledResolveAge = 10 * time.Minute
	// fleetResolveGap is the least time between the lookups that a whole fleet makes of one such name.
	fleetResolveGap = 10 * time.Millisecond
	// headStart is how long one IP version is tried alone. Peers then know the gateway by an address of that version, if it works.
	headStart = 2 * time.Second
)

// seedList is the seeds as given, and what each last stood for.
type seedList struct {
	endpoints []endpoint
	resolved  [][]netip.AddrPort
	// local is the socket's address. Like, if it is valid, has the IP version that gets the head start.
	local, like netip.Addr
}

func parseSeeds(texts []string, local netip.Addr) (seeds seedList, err error) {
	if len(texts) > MaxSeeds {
		return seeds, invalid.Errorf("there are %d seeds: the most is %d, and three are plenty", len(texts), MaxSeeds)
	}
	seeds = seedList{endpoints: make([]endpoint, len(texts)), resolved: make([][]netip.AddrPort, len(texts)), local: local}
	for i, text := range texts {
		e, err := parsePeerEndpoint(text, local)
		if err != nil {
			return seeds, invalid.Errorf("seed %.80q %w", text, err)
		}
		seeds.endpoints[i] = e
		if e.name == "" {
			seeds.resolved[i], seeds.like = []netip.AddrPort{netip.AddrPortFrom(e.ip, e.port)}, e.ip
		}
	}
	return seeds, nil
}

// addresses ends with a zero for each name that has none yet, so that a site cut off from its DNS still counts those seeds as silent.
func (s seedList) addresses() []netip.AddrPort {
	all := interleave(s.resolved...)
	for _, resolved := range s.resolved {
		if len(resolved) == 0 {
			all = append(all, netip.AddrPort{})
		}
	}
	return all
}

// interleave takes up to MaxSeeds from each list in turn, so that a long one cannot crowd out the rest.
func interleave(lists ...[]netip.AddrPort) (all []netip.AddrPort) {
	for turn := range MaxSeeds {
		for _, list := range lists {
			if turn < len(list) && len(all) < MaxSeeds && !slices.Contains(all, list[turn]) {
				all = append(all, list[turn])
			}
		}
	}
	return all
}

// followSeedNames starts to resolve the seeds that are names, each apart, since one may hang.
func (n *Node) followSeedNames(seeds seedList) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for i, seed := range seeds.endpoints {
		if seed.name == "" {
			continue
		}
		go n.followSeedName(ctx, seed, seeds.local, withHeadStart(ctx, seeds.like, func(addresses []netip.AddrPort) {
			n.call(func() {
				if !slices.Equal(addresses, seeds.resolved[i]) {
					n.log.Info("seed resolved", "name", seed.name, "addresses", addresses)
					seeds.resolved[i] = addresses
					n.coreConfig.Seeds, n.coreConfig.SeedNames = seeds.addresses(), slices.Clone(seeds.resolved)
					n.role.SetSeeds(n.now, n.coreConfig.Seeds, n.coreConfig.SeedNames...)
				}
			})
		}))
	}
	return stop
}

// withHeadStart passes a name's addresses on to use. The first time, those of one IP version go ahead.
func withHeadStart(ctx context.Context, like netip.Addr, use func([]netip.AddrPort)) func([]netip.AddrPort) {
	begun := false
	return func(addresses []netip.AddrPort) {
		same, other := splitByVersion(addresses, cmp.Or(like, addresses[0].Addr()))
		if !begun && len(same) > 0 && len(other) > 0 {
			use(same)
			select {
			case <-time.After(headStart):
			case <-ctx.Done():
				return
			}
		}
		begun = true
		use(interleave(same, other))
	}
}

// followSeedName reports only successes, so a name keeps its addresses while DNS is down.
func (n *Node) followSeedName(ctx context.Context, seed endpoint, local netip.Addr, resolved func([]netip.AddrPort)) {
	var triedAt time.Time
	var known []netip.AddrPort
	failing := false
	for pause := firstResolvePause; ; pause = min(2*pause, lastResolvePause) {
		if time.Since(triedAt) >= n.resolveAge(known) {
			addresses, err := seed.resolvePeers(ctx, local)
			if err == nil {
				known = addresses
				resolved(addresses)
			} else if !failing && ctx.Err() == nil {
				n.log.Warn("cannot resolve a seed, and will keep trying", "name", seed.name, "error", err)
			}
			triedAt, failing = time.Now(), err != nil
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause/2 + rand.N(pause/2)):
		}
	}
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
