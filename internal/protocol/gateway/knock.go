package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// SetSeeds replaces Config.Seeds.
func (g *Gateway) SetSeeds(now Time, addresses []netip.AddrPort) {
	g.setClock(now)
	var seeds []*knock
	for _, address := range addresses[:min(len(addresses), maxSeeds)] {
		address = unmapped(address)
		if i := slices.IndexFunc(g.seeds, func(k *knock) bool { return k.Address == address }); i >= 0 {
			seeds = append(seeds, g.seeds[i])
		} else if usable(address) {
			seeds = append(seeds, &knock{Pointer: wire.Pointer{Address: address}, sentAt: now})
		}
	}
	g.seeds = seeds
	g.repairSoon()
}

// knockAll tries the seeds and lost peers that are due.
func (g *Gateway) knockAll(share share) {
	lostEvery := min(max(minKnock, lostKnock*Time(len(g.lost))), maxKnock)
	// The whole fleet may share one seed, so the period grows with the fleet.
	seedEvery, fleetEvery := 2*minKnock, Time(0)
	inside := g.joined || len(g.seeds) > 0 && slices.ContainsFunc(g.neighbors, func(n *neighbor) bool { return n.inOrder() && !n.joining })
	if len(g.seeds) > 0 && inside || slices.ContainsFunc(g.lost, func(k *knock) bool { return k.hub }) {
		fleetEvery = Time(g.fleetSize() * float64(seedKnock))
		seedEvery = max(seedEvery, lostKnock*Time(len(g.seeds)), fleetEvery)
	}
	if len(g.neighbors) == 0 {
		lostEvery, seedEvery = max(isolatedKnock, lostEvery/2), isolatedKnock
	}
	for _, k := range g.seeds {
		if inside {
			// Thousands may have started together, and a seed that they all keep trying can answer none.
			k.wait = max(k.wait, fleetEvery/16)
		}
		g.knock(k, seedEvery, share)
	}
	for _, k := range g.lost {
		switch {
		case len(g.neighbors) == 0 && g.now-k.lostAt < sweepEvery:
			g.knock(k, isolatedKnock, share)
		case k.hub:
			g.knock(k, seedEvery, share)
		default:
			g.knock(k, lostEvery, share)
		}
	}
}

func (g *Gateway) knock(k *knock, longest Time, share share) {
	dueAt := func() Time { return k.sentAt + min(k.wait, longest)/64*Time(k.stretch) }
	at := dueAt()
	if k.early {
		at = g.now
	}
	if !g.maySend(at, share) {
		return
	}
	k.early = false
	growth := k.wait / 2
	if len(g.neighbors) == 0 && k.wait < isolatedKnock {
		growth = min(growth, firstKnock/4) // a full hub takes in as many whatever their pace, and the last should not wait long
	}
	k.nonce, k.sentAt, k.wait, k.stretch = g.cookie(k.Address), g.now, min(max(k.wait+growth, firstKnock), 2*longest), g.stretch()
	if k.wait >= longest && len(g.neighbors) > 0 {
		k.wait = never
	}
	g.repairBy(dueAt())
	if slices.ContainsFunc(g.neighbors, func(n *neighbor) bool { return n.Address == k.Address }) {
		return
	}
	m := g.newSync(0)
	m.Nonce, m.At, m.Knock = k.nonce, k.Address, true
	g.begin()
	g.put(m)
	g.send(k.Address, share)
}

// stretch draws the jitter for a knock: from a half to nine eighths of its wait.
func (g *Gateway) stretch() uint8 { return uint8(32 + g.random.IntN(41)) }

// answerKnock finds the knock with this nonce. A lost peer leaves the set, so
// whoever answered must be held. A seed stays, so its answer need only be passed on.
func (g *Gateway) answerKnock(echo uint32) (netip.AddrPort, standing, bool) {
	for _, k := range g.lost {
		if g.answers(k, echo) {
			k.nonce = 0
			return k.Address, held, true
		}
	}
	for _, k := range g.seeds {
		if g.answers(k, echo) {
			if g.timing.smooth == 0 && k.nonce == echo {
				g.timing.observe(g.now - k.sentAt)
			} else if g.timing.smooth == 0 {
				g.timing.observe(g.cookieAge(k.Address, echo))
			}
			k.nonce, k.wait = 0, never
			if !g.joined {
				return k.Address, held, true
			}
			return k.Address, passing, true
		}
	}
	return netip.AddrPort{}, rumor, false
}

// answers reports whether an echo is that of an open knock's last try, or of one not long before.
func (g *Gateway) answers(k *knock, echo uint32) bool {
	return k.nonce != 0 && (k.nonce == echo || g.cookieAge(k.Address, echo) > 0)
}

// knockSoon brings a knock forward, to no sooner than this long after the last.
func (g *Gateway) knockSoon(k *knock, gap Time) {
	if g.now-k.sentAt >= gap {
		k.early = true
		g.repairSoon()
	}
}

// knock is an address that is tried forever, slowly: a seed or a lost peer.
// Whoever answers there is taken in, which is how a partition heals.
type knock struct {
	wire.Pointer
	// aliasOf is the address that it last answered from, if that was another.
	aliasOf netip.AddrPort
	lostAt  Time
	nonce   uint32
	// sentAt is when it was last tried, and wait how long after that it is next due, before any cap.
	sentAt, wait Time
	// stretch is this try's jitter, in 64ths.
	stretch uint8
	// early asks for one try out of turn.
	early bool
	// hub: it lives, but is too busy to answer. It is knocked on as seldom as a seed.
	hub bool
}

// easeKnocks makes room at a hub for those still outside, once a knock is known to have got through.
// An isolated gateway's own cap on the wait overrides it, should the caller come to nothing.
func (g *Gateway) easeKnocks() {
	for _, k := range slices.Concat(g.seeds, g.lost) {
		if k.nonce != 0 && g.now-k.sentAt < isolatedKnock {
			k.wait = never
		}
	}
}

// spareHub stops trying an address that is known to have heard this gateway and passed it on.
// Thousands may hold it as their only pointer, and all their tries would fill its link for ever.
func (g *Gateway) spareHub(address netip.AddrPort) {
	if i := slices.IndexFunc(g.leads.entries, func(l *lead) bool { return l.Address == address && l.standing == held && l.overdue() }); i >= 0 {
		pointer := g.leads.entries[i].Pointer
		g.leads.remove(pointer)
		g.lose(pointer)
	}
	for _, k := range g.lost {
		if k.Address == address {
			k.hub, k.wait = true, never
		}
	}
}
