package claims

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// publishAfter is how long changed claims may wait for a Sync that goes anyway.
const publishAfter = 750 * time.Millisecond

// publish sees to it that every neighbor hears of a change, since any of them may have to speak for this gateway.
func (c *Claims) publish() {
	c.untold = c.untold[:0]
	for _, n := range c.table.Neighbors {
		c.untold = append(c.untold, n.ID)
	}
	c.tellAt = min(c.tellAt, c.self.Now+publishAfter)
	c.self.RepairBy(c.tellAt)
}

func (c *Claims) tellUntold() {
	if c.tellAt > c.self.Now {
		c.self.RepairBy(c.tellAt)
		return
	}
	for _, id := range c.untold {
		if n := c.table.Neighbors.Find(id); n != nil {
			c.detector.ProbeNow(n) // a probe is repeated until it is echoed
		}
	}
	c.untold, c.tellAt = nil, base.Never
}

// Bounds returns both bounds as they travel: less this gateway's id.
func (c *Claims) Bounds() [2]wire.Bound {
	return [2]wire.Bound{c.Bound(base.Left).Shifted(-c.self.ID), c.Bound(base.Right).Shifted(-c.self.ID)}
}

// Accompany adds the claims to the datagram of a Sync. A mere witness is told of them only up to a grave.
func (c *Claims) Accompany(n *overlay.Neighbor) {
	toward := base.SideOf(c.self.ID, n.ID)
	m := wire.Claims{Bounds: c.Bounds(), Clear: c.clear(1 - toward), Adjacent: n == c.table.Adjacent(toward)}
	for _, side := range base.BothSides {
		if id, ok := c.Grave(side); ok && c.Covers(id) && n != c.table.Adjacent(side) {
			m.Bounds[side] = wire.BoundAt(id - c.self.ID)
		}
	}
	if swept := c.admissions[1-toward].sweep.to; !m.Clear && n.Joining {
		m.Swept = swept.Shifted(-c.self.ID)
	}
	if m.Adjacent {
		m.Sealed, m.Settled = c.gaps[toward].sealed, c.settled(toward)
		for _, side := range base.BothSides {
			m.Vigils[side] = c.gaps[side].vigils.beyond(c.Bound(side))
		}
	}
	c.port.Put(&m)
	if n.Challenge.Open() {
		c.untold = slices.DeleteFunc(c.untold, func(id skipplus.ID) bool { return id == n.ID })
	}
}

// OnClaims takes in the claims that came with a neighbor's newest Sync.
func (c *Claims) OnClaims(n *overlay.Neighbor, m *wire.Claims) {
	side := base.SideOf(c.self.ID, n.ID)
	if !n.Confirmed {
		return
	}
	if c.admissions[side].sweep.hear(c.self, n, m); n != c.table.Adjacent(side) {
		return
	}
	c.reviewQuiet(side)
	g, facing := &c.gaps[side], 1-side
	theirs := m.Bounds[facing].Shifted(n.ID)
	g.abuts = m.Adjacent && n.Mutual()
	g.short = g.abuts && !Passes(n.ID, theirs, c.self.ID)
	if g.spared = g.short && m.Clear; n.Mutual() {
		c.hearVigils(n, m)
	}
	if m.Settled && n.InOrder() && c.settled(side) {
		if a := &c.admissions[facing]; !a.safe && g.bound.Kind == wire.BoundNone {
			a.since = min(a.since, c.self.Now-publishedAfter) // the hold-down has outlasted that wait
		}
		c.set(side, wire.BoundAt(n.ID))
	}
	if theirs != wire.BoundAt(c.self.ID) {
		return
	}
	// After a restart or a stall, the other end's half of a sealed gap restores this one. And the
	// last gateway of the line has nobody beyond it to grant it a claim that points inward.
	if g.bound.Kind == wire.BoundNone && (m.Sealed || g.spared && c.gaps[facing].bound.Kind == wire.BoundEnd) {
		c.set(side, wire.BoundAt(n.ID))
	}
	if g.bound == wire.BoundAt(n.ID) {
		if !m.Sealed && !g.sealed {
			n.TellAt = c.self.Now
		}
		g.sealed = true
	}
}

// Inherit takes over the claim of a neighbor that has said goodbye, if that continues this gateway's own.
// The caller then removes the neighbor.
func (c *Claims) Inherit(n *overlay.Neighbor, m *wire.Goodbye) {
	side := base.SideOf(c.self.ID, n.ID)
	if beyond := m.Bounds[side].Shifted(n.ID); n.Confirmed && c.gaps[side].bound == wire.BoundAt(n.ID) && liesOn(c.self.ID, side, beyond) {
		c.set(side, beyond)
	}
}
