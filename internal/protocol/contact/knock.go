package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Knocks holds the seeds and the lost peers.
type Knocks struct {
	parts
	seeds []*knock
	lost  lostSet
}

// SetSeeds replaces the seeds. Those that stay keep their turn.
func (ks *Knocks) SetSeeds(addresses []netip.AddrPort) {
	var seeds []*knock
	for _, address := range addresses[:min(len(addresses), maxSeeds)] {
		address = base.Unmapped(address)
		if i := slices.IndexFunc(ks.seeds, func(k *knock) bool { return k.Address == address }); i >= 0 {
			seeds = append(seeds, ks.seeds[i])
		} else if base.Usable(address) {
			seeds = append(seeds, &knock{Pointer: wire.Pointer{Address: address}, sentAt: ks.self.Now})
		}
	}
	ks.seeds = seeds
	ks.self.RepairSoon()
}

// Knock tries the seeds and lost peers that are due.
func (ks *Knocks) Knock(share pacer.Share) {
	lostEvery := min(max(minKnock, lostKnock*base.Time(len(ks.lost))), maxKnock)
	// The whole fleet may share one seed, so the period grows with the fleet.
	seedEvery, fleetEvery := 2*minKnock, base.Time(0)
	inside := ks.self.Joined || len(ks.seeds) > 0 && slices.ContainsFunc(ks.table.Neighbors, func(n *overlay.Neighbor) bool { return n.InOrder() && !n.Joining })
	if len(ks.seeds) > 0 && inside || slices.ContainsFunc(ks.lost, func(k *knock) bool { return k.hub }) {
		fleetEvery = base.Time(ks.table.FleetSize() * float64(seedKnock))
		seedEvery = max(seedEvery, lostKnock*base.Time(len(ks.seeds)), fleetEvery)
	}
	if len(ks.table.Neighbors) == 0 {
		lostEvery, seedEvery = max(isolatedKnock, lostEvery/2), isolatedKnock
	}
	for _, k := range ks.seeds {
		if inside {
			// Thousands may have started together, and a seed that they all keep trying can answer none.
			k.wait = max(k.wait, fleetEvery/16)
		}
		ks.knock(k, seedEvery, share)
	}
	for _, k := range ks.lost {
		switch {
		case len(ks.table.Neighbors) == 0 && ks.self.Now-k.lostAt < base.SweepEvery:
			ks.knock(k, isolatedKnock, share)
		case k.hub:
			ks.knock(k, seedEvery, share)
		default:
			ks.knock(k, lostEvery, share)
		}
	}
}

func (ks *Knocks) knock(k *knock, longest base.Time, share pacer.Share) {
	dueAt := func() base.Time { return k.sentAt + min(k.wait, longest)/64*base.Time(k.stretch) }
	at := dueAt()
	if k.early {
		at = ks.self.Now
	}
	if !ks.pacer.MaySend(at, share) {
		return
	}
	k.early = false
	growth := k.wait / 2
	if len(ks.table.Neighbors) == 0 && k.wait < isolatedKnock {
		growth = min(growth, firstKnock/4) // a full hub takes in as many whatever their pace, and the last should not wait long
	}
	k.nonce, k.sentAt, k.wait, k.stretch = ks.contacts.cookie(k.Address), ks.self.Now, min(max(k.wait+growth, firstKnock), 2*longest), ks.stretch()
	if k.wait >= longest && len(ks.table.Neighbors) > 0 {
		k.wait = base.Never
	}
	ks.self.RepairBy(dueAt())
	if slices.ContainsFunc(ks.table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == k.Address }) {
		return
	}
	m := ks.contacts.NewSync(0)
	m.Nonce, m.At, m.Knock = k.nonce, k.Address, true
	ks.port.Begin()
	ks.port.Put(&m)
	if k.lostAt != 0 && ks.self.Now-k.lostAt < base.SweepEvery && !k.hub && ks.self.Random.IntN(3) == 0 {
		ks.port.Via(ks.detector.RelayFor(k.Pointer, false)) // the direct way may be blocked
	}
	ks.pacer.Send(k.Address, share)
}

// stretch draws the jitter for a knock: from a half to nine eighths of its wait.
func (ks *Knocks) stretch() uint8 { return uint8(32 + ks.self.Random.IntN(41)) }

// answerKnock finds the knock with this nonce. A lost peer leaves the set, so
// whoever answered must be held. A seed stays, so its answer need only be passed on.
func (ks *Knocks) answerKnock(echo uint32) (netip.AddrPort, standing, bool) {
	for _, k := range ks.lost {
		if ks.answers(k, echo) {
			k.nonce = 0
			return k.Address, held, true
		}
	}
	for _, k := range ks.seeds {
		if ks.answers(k, echo) {
			if k.nonce == echo {
				ks.pacer.ObserveFirst(ks.self.Now - k.sentAt)
			} else {
				ks.pacer.ObserveFirst(ks.contacts.cookieAge(k.Address, echo))
			}
			k.nonce, k.wait = 0, base.Never
			if !ks.self.Joined {
				return k.Address, held, true
			}
			return k.Address, passing, true
		}
	}
	return netip.AddrPort{}, rumor, false
}

// answers reports whether an echo is that of an open knock's last try, or of one not long before.
func (ks *Knocks) answers(k *knock, echo uint32) bool {
	return k.nonce != 0 && (k.nonce == echo || ks.contacts.cookieAge(k.Address, echo) > 0)
}

// knockSoon brings a knock forward, to no sooner than this long after the last.
func (ks *Knocks) knockSoon(k *knock, gap base.Time) {
	if ks.self.Now-k.sentAt >= gap {
		k.early = true
		ks.self.RepairSoon()
	}
}

// knock is an address that is tried forever, slowly: a seed or a lost peer.
// Whoever answers there is taken in, which is how a partition heals.
type knock struct {
	wire.Pointer
	// aliasOf is the address that it last answered from, if that was another.
	aliasOf netip.AddrPort
	lostAt  base.Time
	nonce   uint32
	// sentAt is when it was last tried, and wait how long after that it is next due, before any cap.
	sentAt, wait base.Time
	// stretch is this try's jitter, in 64ths.
	stretch uint8
	// early asks for one try out of turn.
	early bool
	// hub: it lives, but is too busy to answer. It is knocked on as seldom as a seed.
	hub bool
}

// easeKnocks makes room at a hub for those still outside, once a knock is known to have got through.
// An isolated gateway's own cap on the wait overrides it, should the caller come to nothing.
func (ks *Knocks) easeKnocks() {
	for _, k := range slices.Concat(ks.seeds, ks.lost) {
		if k.nonce != 0 && ks.self.Now-k.sentAt < isolatedKnock {
			k.wait = base.Never
		}
	}
}

// Forget voids the knocks in flight, after a stall.
func (ks *Knocks) Forget() {
	for _, k := range slices.Concat(ks.seeds, ks.lost) {
		k.nonce = 0
	}
}

// Audit pulls the timers back into their range.
func (ks *Knocks) Audit() {
	for _, k := range slices.Concat(ks.seeds, ks.lost) {
		k.sentAt, k.lostAt, k.wait, k.stretch = min(k.sentAt, ks.self.Now), min(k.lostAt, ks.self.Now), max(k.wait, 0), min(k.stretch, 72)
	}
}
