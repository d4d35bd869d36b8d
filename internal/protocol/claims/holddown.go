package claims

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// holdDown is how long both ends of a gap must be locally stable before they may claim it with no evidence.
	// It must outlast the time that a survivor inside the gap, or its witness, needs to reach one of them.
	holdDown = 4 * time.Second
	// After so many hold-downs of quiet in the gap itself, trouble among the other neighbors no longer counts.
	lastingTrouble = 4
	// A gap that the other end claims already need only be quiet, and for so many times less.
	facedSpeedUp = 4
)

// Calm reports whether the gateway is locally stable.
func (c *Claims) Calm() bool { return !c.disturbed() && !c.contacts.Blocked() && c.viewsCurrent() }

// Disturb restarts the hold-down, when the stable set has changed.
func (c *Claims) Disturb() { c.calmSince = base.Never }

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
		g.across, g.quietSince, g.spared, g.faced, g.searched = across, base.Never, false, false, false
		if a := &c.admissions[side]; !a.safe {
			a.since = base.Never
		}
		c.admissions[1-side].passedOn = false
	}
	switch {
	case g.bound == g.across, n != nil && unsound(n), c.contacts.Encroached(side):
		g.quietSince, g.searched = base.Never, false
	case g.quietSince > c.self.Now:
		g.quietSince = c.self.Now
	}
}

// holdDown is stretched on slow links and with long rounds, where a survivor needs longer to be heard.
func (c *Claims) holdDown() base.Time {
	return max(holdDown, holdDown/base.DefaultRound*c.self.Round, 12*c.pacer.RoundTrip())
}

func (c *Claims) settlesAt(side base.Side) base.Time {
	at, g := c.calmSince+c.holdDown(), &c.gaps[side]
	switch {
	case !c.self.Joined:
		return at
	case g.searched:
		return min(at, g.quietSince+c.holdDown())
	}
	return min(at, g.quietSince+lastingTrouble*c.holdDown())
}

// FoundEmpty notes that no survivor was found up to a bound, though the claims of the dead have breaks. It
// has then been done on purpose what a calm neighborhood does by the way, so only the gap need be quiet.
func (c *Claims) FoundEmpty(side base.Side, upTo wire.Bound) {
	g := &c.gaps[side]
	g.searched = g.searched || g.across == upTo
}

// settled reports whether this end is ready to claim the gap on one side, or has.
func (c *Claims) settled(side base.Side) bool {
	return c.self.Now >= c.settlesAt(side) || c.self.Joined && c.Vouches(side)
}

// mend acts on the end of the hold-down, if the claim falls short of the adjacent neighbor.
func (c *Claims) mend(side base.Side) {
	g, n := &c.gaps[side], c.table.Adjacent(side)
	if at := g.quietSince + c.holdDown()/facedSpeedUp; g.faced && at <= c.self.Now {
		c.Extend(side, g.across)
	} else if g.faced {
		c.self.RepairBy(at)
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
