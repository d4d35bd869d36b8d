package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// gaps holds this gateway's two claims: that no acknowledged gateway lies
// between it and a bound on its left, and likewise on its right.
//
// The rightward claims of all gateways tile the line, and so do the leftward
// ones. A joiner is acknowledged once it has been granted a piece of each, and
// whoever granted a piece has given it up. So two gateways whose claims end at
// each other have nobody acknowledged between them. Only when a claim has died
// with its owner is a new one made, after the hold-down.
type gaps struct {
	claims [2]wire.Bound
	// sealed: the gateway at the bound was seen to claim the same gap.
	sealed [2]bool
	// calmSince is when the gateway became locally stable, or never.
	calmSince Time
	// announced: the adjacent neighbors have been told that the hold-down is over.
	announced bool
	grants    []grant
}

// voidClaims forgets the claims. The new boot number makes every earlier grant worthless.
func (g *Gateway) voidClaims() {
	g.port.header.Reboot(&g.random)
	g.gaps = gaps{calmSince: never}
}

// calm reports whether the gateway is locally stable.
func (g *Gateway) calm() bool {
	return !g.disturbed() && !g.leads.blocked && g.viewsCurrent()
}

func (g *Gateway) viewsCurrent() bool {
	return !slices.ContainsFunc(g.neighbors, func(n *neighbor) bool { return !n.viewCurrent })
}

// disturbed reports whether the stable set may be about to change. A view that
// is only being sent again after a loss is no such sign, and restarts no hold-down.
func (g *Gateway) disturbed() bool {
	return len(g.neighbors) == 0 || g.leads.gapBlocked ||
		slices.ContainsFunc(g.neighbors, func(n *neighbor) bool { return !n.confirmed || !n.mutual || n.doubted }) ||
		slices.ContainsFunc(g.leads.entries, g.promising)
}

// settled reports whether the gateway has been locally stable for the hold-down.
func (g *Gateway) settled() bool { return g.now >= g.settlesAt() }

func (g *Gateway) settlesAt() Time { return g.gaps.calmSince + g.holdDown() }

// holdDown is stretched on slow links and with long rounds, where a survivor needs longer to be heard.
func (g *Gateway) holdDown() Time {
	return max(holdDown, holdDown/DefaultRound*g.config.Round, 12*g.timing.roundTrip())
}

// reviewGaps keeps the claims in line with the stable set, and acknowledges the join.
func (g *Gateway) reviewGaps() {
	if len(g.neighbors) == 0 {
		if g.gaps.calmSince = never; g.gaps.claims != [2]wire.Bound{} {
			g.voidClaims()
		}
		return
	}
	if g.disturbed() {
		g.gaps.calmSince = never
	} else if g.gaps.calmSince > g.now && g.viewsCurrent() {
		g.gaps.calmSince, g.gaps.announced = g.now, false
	}
	for _, side := range bothSides {
		g.splitClaim(side)
		g.mendClaim(side)
	}
	g.gaps.announced = g.settled()
	if !g.joined && g.admitted(left) && g.admitted(right) {
		g.joined = true
		g.driver.Notice(Event{Kind: EventJoined})
	}
}

// admitted reports whether the gateway holds a claim on one side, and can be reached from there.
func (g *Gateway) admitted(side side) bool {
	n := g.adjacent(side)
	return g.gaps.claims[side].Kind != wire.BoundNone && (n == nil || n.mutual)
}

// covers reports whether an id lies strictly inside the claim on its side.
func (g *Gateway) covers(id skipplus.ID) bool {
	claim := g.gaps.claims[sideOf(g.id, id)]
	return claim.Kind == wire.BoundEnd || claim.Kind == wire.BoundGateway && skipplus.Between(g.id, id, claim.ID)
}

func (g *Gateway) setClaim(side side, bound wire.Bound) {
	if g.gaps.claims[side] != bound {
		g.gaps.claims[side], g.gaps.sealed[side] = bound, false
	}
}

// mendClaim acts on the end of the hold-down, if the claim falls short of the adjacent neighbor.
func (g *Gateway) mendClaim(side side) {
	n := g.adjacent(side)
	switch {
	case n == nil && g.gaps.claims[side].Kind == wire.BoundEnd:
	case n != nil && g.gaps.claims[side] == wire.BoundAt(n.ID):
	case !g.settled():
		g.repairBy(g.settlesAt())
	case n == nil:
		g.setClaim(side, wire.Bound{Kind: wire.BoundEnd})
	case !g.gaps.announced:
		g.probe(n)
	}
}

// claimByHoldDown claims the gap to a neighbor that says it has settled, if this end has too.
func (g *Gateway) claimByHoldDown(n *neighbor) {
	side := sideOf(g.id, n.ID)
	if g.settled() && !g.disturbed() && n == g.adjacent(side) {
		g.setClaim(side, wire.BoundAt(n.ID))
	}
}

// putGap adds what a neighbor must know of the claim toward it to the datagram.
func (g *Gateway) putGap(n *neighbor) {
	if side := sideOf(g.id, n.ID); g.gaps.claims[side] == wire.BoundAt(n.ID) {
		g.put(&wire.Gap{To: n.ID, Adjoins: true, Sealed: g.gaps.sealed[side]})
	}
}

func (g *Gateway) onGap(from *sender, m *wire.Gap) {
	if m.To != g.id {
		return
	}
	if m.Grant.Kind != wire.BoundNone {
		g.takeGrant(from, m)
	}
	n, toward := from.neighbor, sideOf(g.id, from.ID)
	if n == nil || !n.confirmed {
		return
	}
	// After a restart or a stall, the other end's half of a sealed gap restores this one.
	if g.gaps.claims[toward].Kind == wire.BoundNone && m.Sealed {
		g.setClaim(toward, wire.BoundAt(n.ID))
	}
	if m.Adjoins && g.gaps.claims[toward] == wire.BoundAt(n.ID) {
		if !m.Sealed && !g.gaps.sealed[toward] {
			n.tellAt = g.now
		}
		g.gaps.sealed[toward] = true
	}
	g.splitClaim(toward)
}

// liesOn reports whether a bound could end this gateway's claim on that side.
func (g *Gateway) liesOn(side side, bound wire.Bound) bool {
	return bound.Kind == wire.BoundEnd || bound.Kind == wire.BoundGateway && bound.ID != g.id && sideOf(g.id, bound.ID) == side
}
