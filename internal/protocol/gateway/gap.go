package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/session"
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
	g.port.Reboot()
	g.gaps = gaps{calmSince: base.Never}
}

// calm reports whether the gateway is locally stable.
func (g *Gateway) calm() bool {
	return !g.disturbed() && !g.contacts.Blocked() && g.viewsCurrent()
}

func (g *Gateway) viewsCurrent() bool {
	return !slices.ContainsFunc(g.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.ViewCurrent() })
}

// disturbed reports whether the stable set may be about to change. A view that
// is only being sent again after a loss is no such sign, and restarts no hold-down.
func (g *Gateway) disturbed() bool {
	return len(g.table.Neighbors) == 0 ||
		slices.ContainsFunc(g.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.Confirmed || !n.Mutual() || n.Doubted() }) ||
		g.contacts.Unsettled()
}

// settled reports whether the gateway has been locally stable for the hold-down.
func (g *Gateway) settled() bool { return g.self.Now >= g.settlesAt() }

func (g *Gateway) settlesAt() Time { return g.gaps.calmSince + g.holdDown() }

// holdDown is stretched on slow links and with long rounds, where a survivor needs longer to be heard.
func (g *Gateway) holdDown() Time {
	return max(holdDown, holdDown/base.DefaultRound*g.self.Round, 12*g.pacer.RoundTrip())
}

// reviewGaps keeps the claims in line with the stable set, and acknowledges the join.
func (g *Gateway) reviewGaps() {
	if len(g.table.Neighbors) == 0 {
		if g.gaps.calmSince = base.Never; g.gaps.claims != [2]wire.Bound{} {
			g.voidClaims()
		}
		return
	}
	if g.disturbed() {
		g.gaps.calmSince = base.Never
	} else if g.gaps.calmSince > g.self.Now && g.viewsCurrent() {
		g.gaps.calmSince, g.gaps.announced = g.self.Now, false
	}
	for _, side := range base.BothSides {
		g.splitClaim(side)
		g.mendClaim(side)
	}
	g.gaps.announced = g.settled()
	if !g.self.Joined && g.admitted(base.Left) && g.admitted(base.Right) {
		g.self.Joined = true
		g.self.Notice(Event{Kind: EventJoined})
	}
}

// admitted reports whether the gateway holds a claim on one side, and can be reached from there.
func (g *Gateway) admitted(side base.Side) bool {
	n := g.table.Adjacent(side)
	return g.gaps.claims[side].Kind != wire.BoundNone && (n == nil || n.Mutual())
}

// covers reports whether an id lies strictly inside the claim on its side.
func (g *Gateway) covers(id skipplus.ID) bool {
	claim := g.gaps.claims[base.SideOf(g.self.ID, id)]
	return claim.Kind == wire.BoundEnd || claim.Kind == wire.BoundGateway && skipplus.Between(g.self.ID, id, claim.ID)
}

func (g *Gateway) setClaim(side base.Side, bound wire.Bound) {
	if g.gaps.claims[side] != bound {
		g.gaps.claims[side], g.gaps.sealed[side] = bound, false
	}
}

// mendClaim acts on the end of the hold-down, if the claim falls short of the adjacent neighbor.
func (g *Gateway) mendClaim(side base.Side) {
	n := g.table.Adjacent(side)
	switch {
	case n == nil && g.gaps.claims[side].Kind == wire.BoundEnd:
	case n != nil && g.gaps.claims[side] == wire.BoundAt(n.ID):
	case !g.settled():
		g.self.RepairBy(g.settlesAt())
	case n == nil:
		g.setClaim(side, wire.Bound{Kind: wire.BoundEnd})
	case !g.gaps.announced:
		g.detector.Probe(n)
	}
}

// claimByHoldDown claims the gap to a neighbor that says it has settled, if this end has too.
func (g *Gateway) claimByHoldDown(n *overlay.Neighbor) {
	side := base.SideOf(g.self.ID, n.ID)
	if g.settled() && !g.disturbed() && n == g.table.Adjacent(side) {
		g.setClaim(side, wire.BoundAt(n.ID))
	}
}

// putGap adds what a neighbor must know of the claim toward it to the datagram.
func (g *Gateway) putGap(n *overlay.Neighbor) {
	if side := base.SideOf(g.self.ID, n.ID); g.gaps.claims[side] == wire.BoundAt(n.ID) {
		g.port.Put(&wire.Gap{To: n.ID, Adjoins: true, Sealed: g.gaps.sealed[side]})
	}
}

// onGap takes in a Gap. n is its sender, if the datagram began with that neighbor's newest Sync.
func (g *Gateway) onGap(from *session.Sender, n *overlay.Neighbor, m *wire.Gap) {
	if m.To != g.self.ID {
		return
	}
	if m.Grant.Kind != wire.BoundNone {
		g.takeGrant(from, m)
	}
	toward := base.SideOf(g.self.ID, from.ID)
	if n == nil || !n.Confirmed {
		return
	}
	// After a restart or a stall, the other end's half of a sealed gap restores this one.
	if g.gaps.claims[toward].Kind == wire.BoundNone && m.Sealed {
		g.setClaim(toward, wire.BoundAt(n.ID))
	}
	if m.Adjoins && g.gaps.claims[toward] == wire.BoundAt(n.ID) {
		if !m.Sealed && !g.gaps.sealed[toward] {
			n.TellAt = g.self.Now
		}
		g.gaps.sealed[toward] = true
	}
	g.splitClaim(toward)
}

// liesOn reports whether a bound could end this gateway's claim on that side.
func (g *Gateway) liesOn(side base.Side, bound wire.Bound) bool {
	return bound.Kind == wire.BoundEnd || bound.Kind == wire.BoundGateway && bound.ID != g.self.ID && base.SideOf(g.self.ID, bound.ID) == side
}
