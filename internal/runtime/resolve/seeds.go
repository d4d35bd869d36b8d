package resolve

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
)

// MaxSeeds is the most that a gateway takes.
const MaxSeeds = 64

// Seed names are resolved with a growing pause.
const (
	firstResolvePause = time.Second
	lastResolvePause  = 20 * time.Second
	// headStart is how long one IP version is tried alone. Peers then know the gateway by an address of that version, if it works.
	headStart = 2 * time.Second
)

// Seeds is the seeds as given, and what each last stood for.
type Seeds struct {
	endpoints []endpoint
	resolved  [][]netip.AddrPort
	// local is the socket's address. Like, if it is valid, has the IP version that gets the head start.
	local, like netip.Addr
}

// ParseSeeds reads them for a socket that is bound to local, and looks no name up.
func ParseSeeds(texts []string, local netip.Addr) (seeds Seeds, err error) {
	if len(texts) > MaxSeeds {
		return seeds, invalid.Errorf("there are %d seeds: the most is %d, and three are plenty", len(texts), MaxSeeds)
	}
	seeds = Seeds{endpoints: make([]endpoint, len(texts)), resolved: make([][]netip.AddrPort, len(texts)), local: local}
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

// Inherit gives each name the addresses that are known for its place, and returns those of every seed.
func (s Seeds) Inherit(known func(place int) []netip.AddrPort) [][]netip.AddrPort {
	for i, seed := range s.endpoints {
		if seed.name != "" {
			s.resolved[i] = known(i)
		}
	}
	return slices.Clone(s.resolved)
}

// Addresses ends with a zero for each name that has none yet, so that a site cut off from its DNS still counts those seeds as silent.
func (s Seeds) Addresses() []netip.AddrPort {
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

// Follower is the gateway whose seeds are followed.
type Follower struct {
	Log *slog.Logger
	// Holds returns how long the last lookup of a name holds, given its addresses.
	Holds func([]netip.AddrPort) time.Duration
	// Use gets all addresses, and those of each seed, after any change.
	Use func(all []netip.AddrPort, byName [][]netip.AddrPort)
}

// Follow starts to resolve the seeds that are names, each apart, since one may hang. It must be the last call.
func (s Seeds) Follow(f Follower) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	var mu sync.Mutex
	for i, seed := range s.endpoints {
		if seed.name == "" {
			continue
		}
		go f.follow(ctx, seed, s.local, withHeadStart(ctx, s.like, func(addresses []netip.AddrPort) {
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(addresses, s.resolved[i]) {
				f.Log.Info("seed resolved", "name", seed.name, "addresses", addresses)
				s.resolved[i] = addresses
				f.Use(s.Addresses(), slices.Clone(s.resolved))
			}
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

// follow reports only successes, so a name keeps its addresses while DNS is down.
func (f Follower) follow(ctx context.Context, seed endpoint, local netip.Addr, resolved func([]netip.AddrPort)) {
	var triedAt time.Time
	var known []netip.AddrPort
	failing := false
	for pause := firstResolvePause; ; pause = min(2*pause, lastResolvePause) {
		if time.Since(triedAt) >= f.Holds(known) {
			addresses, err := seed.resolvePeers(ctx, local)
			if err == nil {
				known = addresses
				resolved(addresses)
			} else if !failing && ctx.Err() == nil {
				f.Log.Warn("cannot resolve a seed, and will keep trying", "name", seed.name, "error", err)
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
