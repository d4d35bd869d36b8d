package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lostSet is in order of loss.
type lostSet []*knock

// regain takes an address that has answered out of the lost set, and reports whether it was there.
// Those lost together tend to come back together, so the others of its outage are tried too.
func (g *Gateway) regain(from *sender) bool {
	at := func(k *knock) bool { return k.Address == from.Address || k.aliasOf == from.Address && k.ID == from.ID }
	i := slices.IndexFunc(g.lost, func(k *knock) bool { return at(k) || k.ID == from.ID })
	if i < 0 {
		return false
	}
	// If it was running all along, a partition has healed, and any of them may be back.
	healed, lostAt, count := from.joined && g.lost[i].ID == from.ID, g.lost[i].lostAt, len(g.lost)
	g.lost = slices.DeleteFunc(g.lost, at)
	for _, k := range g.lost {
		together := (k.lostAt - lostAt).Abs() < minKnock
		if together {
			k.wait = min(k.wait, 2*firstKnock)
		}
		if together || healed {
			g.knockSoon(k, time.Second)
		}
	}
	return len(g.lost) < count
}

// askLost sends a lookup to a lost peer that it asks for, besides its usual way.
// A peer that is back is so found at once, and not denied until the next knock.
func (g *Gateway) askLost(q *wire.Query) {
	if !q.Lookup || q.Hoped || g.busy() {
		return
	}
	if i := slices.IndexFunc(g.lost, func(k *knock) bool { return k.ID == q.Range.From }); i >= 0 {
		q.Hoped = true
		g.forward(q, g.lost[i].Pointer)
	}
}

// knockInGap tries one of the peers lost from a gap that is being asked about.
func (g *Gateway) knockInGap(side side) {
	var stalest *knock
	for _, k := range g.lost {
		if sideOf(g.id, k.ID) == side && g.covers(k.ID) && (stalest == nil || k.sentAt < stalest.sentAt) {
			stalest = k
		}
	}
	if stalest != nil && (g.now >= g.heat.knockAt || g.heat.knockAt > g.now+g.config.Round) {
		g.heat.knockAt = g.now + g.config.Round
		g.knockSoon(stalest, 2*g.config.Round)
	}
}

// lose remembers the address of a peer that went silent.
func (g *Gateway) lose(pointer wire.Pointer) {
	g.lost = slices.DeleteFunc(g.lost, func(k *knock) bool { return k.Address == pointer.Address })
	g.lost = append(g.lost, &knock{Pointer: pointer, lostAt: g.now, sentAt: g.now, wait: 5 * firstKnock / 2, stretch: g.stretch()})
	if len(g.lost) > maxLost {
		i := g.mostCrowdedLoss()
		g.lost = slices.Delete(g.lost, i, i+1)
	}
}

// mostCrowdedLoss picks the lost peer to forget: the one with the others closest
// around it in time, for its age. Every past outage so keeps a few, however many follow.
func (g *Gateway) mostCrowdedLoss() int {
	best, least := 1, 0.0
	for i := 1; i < len(g.lost)-1; i++ {
		spacing := g.lost[i+1].lostAt - g.lost[i-1].lostAt + g.jitter(minSilence)
		if crowding := float64(spacing) / float64(g.now-g.lost[i].lostAt+sweepEvery); i == 1 || crowding < least {
			best, least = i, crowding
		}
	}
	return best
}

// Remembered returns the few peers worth keeping on disk, in a stable order.
func (g *Gateway) Remembered() []wire.Pointer {
	peers := slices.Grow([]wire.Pointer(nil), len(g.neighbors)+len(g.lost))
	for _, n := range g.neighbors[:min(len(g.neighbors), maxRemembered-maxLost)] {
		peers = append(peers, n.Pointer)
	}
	for _, k := range g.lost {
		peers = append(peers, k.Pointer)
	}
	for _, l := range g.leads.entries {
		if l.standing == held && len(peers) < maxRemembered {
			peers = append(peers, l.Pointer)
		}
	}
	return peers
}
