package claims

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// holdDown is how long a gap must have been watched before it is claimed with no evidence.
	// It must outlast the time that a survivor inside, or its witness, needs to reach one of its ends.
	holdDown = 4 * time.Second
	// The last part in quietShare of that must pass with the same far end, and no sign of anybody inside.
	quietShare = 4
)

// Calm reports whether the gateway is locally stable.
func (c *Claims) Calm() bool { return !c.disturbed() && !c.contacts.Blocked() && c.viewsCurrent() }

// Disturb ends the calm, when the stable set has changed.
func (c *Claims) Disturb() { c.calmSince = base.Never }

// Removed is Disturb for a neighbor that has left. Unless that one is gone for good, nobody has watched the stretch beyond it.
func (c *Claims) Removed(n *overlay.Neighbor, why overlay.Removal) {
	if c.Disturb(); why == overlay.Abandoned {
		c.gaps[base.SideOf(c.self.ID, n.ID)].vigils.dropOver(n.ID)
	}
}

func (c *Claims) viewsCurrent() bool {
	return !slices.ContainsFunc(c.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.ViewCurrent() })
}

// unsound reports whether an edge may be about to go. A view that is only being sent again after a loss is no such sign.
func unsound(n *overlay.Neighbor) bool { return !n.Confirmed || !n.Mutual() || n.Doubted() }

func (c *Claims) disturbed() bool {
	return len(c.table.Neighbors) == 0 || slices.ContainsFunc(c.table.Neighbors, unsound) || c.contacts.Unsettled()
}

func (c *Claims) reviewCalm() {
	if c.disturbed() {
		c.calmSince = base.Never
	} else if c.calmSince > c.self.Now && c.viewsCurrent() {
		c.calmSince = c.self.Now
	}
}

// reviewQuiet times how long the gap on one side has had the same far end, and no sign of anybody inside.
func (c *Claims) reviewQuiet(side base.Side) {
	g, n := &c.gaps[side], c.table.Adjacent(side)
	if across := boundAt(n); g.across != across {
		if s := &c.admissions[side].sweep; !reaches(c.self.ID, s.to, across) {
			*s = sweep{}
		}
		g.across, g.quietSince, g.abuts, g.short, g.spared = across, base.Never, false, false, false
		if a := &c.admissions[side]; !a.safe {
			a.since = base.Never
		}
		c.admissions[1-side].passedOn = false
	}
	switch {
	case g.bound == g.across, n != nil && unsound(n), c.contacts.Encroached(side):
		g.quietSince = base.Never
	case g.quietSince > c.self.Now:
		g.quietSince = c.self.Now
	}
}

// holdDown is stretched on slow links and with long rounds, where a survivor needs longer to be heard.
func (c *Claims) holdDown() base.Time {
	return max(holdDown, holdDown/base.DefaultRound*c.self.Round, 12*c.pacer.RoundTrip())
}

// settlesAt is when this gateway has itself watched a gap for a hold-down, which admits a joiner that no word of a clear
// gateway reaches. In a cold start the gap alone proves little, so all its neighbors must be calm.
func (c *Claims) settlesAt(side base.Side) base.Time {
	if c.table.Anchored() {
		return min(c.calmSince, c.gaps[side].quietSince) + c.holdDown()
	}
	return c.calmSince + c.holdDown()
}

// settled reports whether this end is ready to claim the gap on one side, or has.
func (c *Claims) settled(side base.Side) bool {
	return c.self.Now >= c.settlesAt(side) || c.self.Joined && c.Vouches(side)
}

// mend acts on the end of the hold-down, if the claim falls short of the adjacent neighbor.
func (c *Claims) mend(side base.Side) {
	g, n := &c.gaps[side], c.table.Adjacent(side)
	if at := max(g.quietSince+c.holdDown()/quietShare, g.vigils.since(g.across)+c.holdDown()); at > c.self.Now {
		c.self.RepairBy(at)
	} else if (n == nil || n.InOrder()) && (c.self.Joined || c.searched(side)) { // a joiner may have heard of somebody inside
		c.Extend(side, g.across)
	}
	if c.Bound(side).Kind == wire.BoundNone && c.searched(side) {
		// What this gateway claimed before a restart comes back though the far end has died since. The estate goes on from there.
		c.Extend(side, g.vigils.farthestClaim(g.across))
	}
	switch {
	case g.bound == g.across:
	case !c.settled(side):
		g.announced = false
		c.self.RepairBy(c.settlesAt(side))
	case n == nil:
		c.set(side, wire.Bound{Kind: wire.BoundEnd})
	case !g.announced:
		g.announced = true
		c.detector.ProbeNow(n)
	}
}
