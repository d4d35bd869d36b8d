package claims

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxVigils = 4
	// A vigil may pass over so many joiners. Past that, one that is acknowledged among them could go unseen.
	joinersWatchedOver = 3
)

// vigil says since when a stretch that begins at this gateway has been watched, by it or by others, with
// no survivor turning up. It belongs to the stretch, so the hold-down outlasts restarts at either end.
type vigil struct {
	to    wire.Bound
	since base.Time
}

// reaches reports whether a stretch that ends at one bound takes in all that ends at another.
func (c *Claims) reaches(bound, other wire.Bound) bool {
	return bound == other || other.Kind == wire.BoundGateway && Passes(c.self.ID, bound, other.ID)
}

// watchedSince returns when the oldest vigil began that reaches a bound, or never.
func (c *Claims) watchedSince(side base.Side, to wire.Bound) base.Time {
	since := base.Never
	for _, v := range c.gaps[side].vigils {
		if c.reaches(v.to, to) {
			since = min(since, v.since)
		}
	}
	return since
}

// keepVigil notes a vigil, unless one as long is as old. With no room, the one noted first goes.
func (c *Claims) keepVigil(side base.Side, to wire.Bound, since base.Time) {
	if g := &c.gaps[side]; c.liesOn(side, to) && since < c.watchedSince(side, to) {
		g.vigils = slices.DeleteFunc(g.vigils, func(v vigil) bool { return c.reaches(to, v.to) && since <= v.since })
		g.vigils = append(g.vigils[max(len(g.vigils)-maxVigils+1, 0):], vigil{to, since})
	}
}

// dropVigilsOver ends those that pass over a neighbor.
func (c *Claims) dropVigilsOver(side base.Side, n *overlay.Neighbor) {
	g := &c.gaps[side]
	g.vigils = slices.DeleteFunc(g.vigils, func(v vigil) bool { return Passes(c.self.ID, v.to, n.ID) })
}

// cutVigilsOver shortens to the nearest living neighbor those that pass over it, or over one further out.
func (c *Claims) cutVigilsOver(side base.Side, n *overlay.Neighbor) {
	to := boundAt(c.nearestLiving(side))
	since := c.watchedSince(side, to)
	c.dropVigilsOver(side, n)
	c.keepVigil(side, to, since)
}

// reviewVigils watches the gap to the nearest neighbor that is taken to live, and keeps the vigils past it within sight.
func (c *Claims) reviewVigils(side base.Side) {
	c.keepVigil(side, c.Bound(side), base.LongAgo)
	nearest, passed := c.nearestLiving(side), 0
	for n := range c.table.Neighbors.Outward(c.self.ID, side) {
		if n.PresumedDead() {
			continue
		}
		if passed++; passed > joinersWatchedOver || passed > 1 && !n.Joining {
			c.cutVigilsOver(side, n)
			break
		}
	}
	if g := &c.gaps[side]; g.watchedTo != boundAt(nearest) {
		if g.watchedTo = boundAt(nearest); nearest != nil && !nearest.Joining {
			c.dropVigilsOver(side, nearest) // where one survivor has turned up, others may
		}
	}
	// Survivors make for the acknowledged, so joiners that have met only each other would see none.
	if c.self.Joined || slices.ContainsFunc(c.table.Neighbors, func(n *overlay.Neighbor) bool { return n.InOrder() && !n.Joining }) {
		c.keepVigil(side, boundAt(nearest), c.self.Now)
	}
}

// nearestLiving passes over those presumed dead, since survivors among them do not wait for the verdicts either.
func (c *Claims) nearestLiving(side base.Side) *overlay.Neighbor {
	for n := range c.table.Neighbors.Outward(c.self.ID, side) {
		if !n.PresumedDead() {
			return n
		}
	}
	return nil
}

// vigilsToTell returns those on one side that say more than the claim does, as they travel.
func (c *Claims) vigilsToTell(side base.Side) (told []wire.Vigil) {
	n := c.table.Adjacent(side)
	for _, v := range c.gaps[side].vigils {
		if n != nil && !n.Joining && Passes(c.self.ID, v.to, n.ID) {
			v.to = wire.BoundAt(n.ID) // what lies beyond is that neighbor's to tell
		}
		if bound := c.Bound(side); bound.Kind == wire.BoundNone || !c.reaches(bound, v.to) {
			told = append(told, wire.Vigil{To: v.to.Shifted(-c.self.ID), Age: wire.InVigilUnits(c.self.Now - v.since)})
		}
	}
	return told
}

// hearVigils takes up those of the adjacent neighbor. A claim is a vigil that has been kept long enough.
func (c *Claims) hearVigils(n *overlay.Neighbor, m *wire.Claims) {
	toward := base.SideOf(c.self.ID, n.ID)
	each := func(side base.Side, take func(to wire.Bound, since base.Time)) {
		take(m.Bounds[side].Shifted(n.ID), base.LongAgo)
		for _, v := range m.Vigils[side] {
			take(v.To.Shifted(n.ID), c.self.Now-base.Time(v.Age)*wire.VigilUnit)
		}
	}
	each(1-toward, func(to wire.Bound, since base.Time) {
		// One that passes over an acknowledged gateway has missed a survivor.
		if to == wire.BoundAt(c.self.ID) || !c.self.Joined && Passes(n.ID, to, c.self.ID) {
			c.keepVigil(toward, wire.BoundAt(n.ID), since)
			c.keepVigil(1-toward, to, since)
		}
	})
	if !n.Joining {
		c.cutVigilsOver(toward, n) // for a joiner they are kept, as it may have had them before a restart
	}
	upToNeighbor := c.watchedSince(toward, wire.BoundAt(n.ID))
	each(toward, func(to wire.Bound, since base.Time) {
		if Passes(c.self.ID, to, n.ID) {
			c.keepVigil(toward, to, max(since, upToNeighbor))
		}
	})
}
