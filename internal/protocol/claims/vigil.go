package claims

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

// vigils are those on one side of a gateway.
type vigils struct {
	self  *base.Self
	table *overlay.Table
	side  base.Side
	kept  []vigil
	// ownTo is where the stretch ends that the gateway watches itself.
	ownTo wire.Bound
}

// since returns when the oldest began that reaches a bound, or never.
func (vs *vigils) since(to wire.Bound) base.Time {
	since := base.Never
	for _, v := range vs.kept {
		if reaches(vs.self.ID, v.to, to) {
			since = min(since, v.since)
		}
	}
	return since
}

// farthestClaim returns the end of the longest that stems from a claim, and stays within a bound. There may be none.
func (vs *vigils) farthestClaim(within wire.Bound) (to wire.Bound) {
	for _, v := range vs.kept {
		if vs.self.Now-v.since >= wire.OldestVigil && reaches(vs.self.ID, within, v.to) && !reaches(vs.self.ID, to, v.to) {
			to = v.to
		}
	}
	return to
}

// keep notes a vigil, unless one as long is as old. With no room, the one noted first goes.
func (vs *vigils) keep(v vigil) {
	if liesOn(vs.self.ID, vs.side, v.to) && v.since < vs.since(v.to) {
		vs.kept = slices.DeleteFunc(vs.kept, func(old vigil) bool { return reaches(vs.self.ID, v.to, old.to) && v.since <= old.since })
		vs.kept = append(slices.Delete(vs.kept, 0, max(len(vs.kept)-maxVigils+1, 0)), v)
	}
}

// dropOver ends those that pass over an id.
func (vs *vigils) dropOver(id skipplus.ID) {
	vs.kept = slices.DeleteFunc(vs.kept, func(v vigil) bool { return Passes(vs.self.ID, v.to, id) })
}

// cutOver shortens those that pass over an id, to the end of the gateway's own.
func (vs *vigils) cutOver(id skipplus.ID) {
	own := vigil{vs.ownTo, vs.since(vs.ownTo)}
	vs.dropOver(id)
	vs.keep(own)
}

// review watches the gap to the nearest neighbor, and keeps the vigils past that one within sight.
// Those presumed dead are passed over, since survivors among them do not wait for the verdicts either.
func (vs *vigils) review() {
	var nearest, outOfSight *overlay.Neighbor
	passed := 0
	for n := range vs.table.Neighbors.Outward(vs.self.ID, vs.side) {
		if n.PresumedDead() {
			continue
		}
		if passed++; passed == 1 {
			nearest = n
		} else if passed > joinersWatchedOver || !n.Joining {
			outOfSight = n
			break
		}
	}
	if vs.ownTo != boundAt(nearest) {
		if vs.ownTo = boundAt(nearest); nearest != nil && !nearest.Joining {
			vs.dropOver(nearest.ID) // where one survivor has turned up, others may
		}
	}
	if outOfSight != nil {
		vs.cutOver(outOfSight.ID)
	}
	if vs.table.Anchored() { // survivors make for the acknowledged, so joiners that have met only each other would see none
		vs.keep(vigil{vs.ownTo, vs.self.Now})
	}
}

// beyond returns those that say more than a claim does, as they travel.
func (vs *vigils) beyond(claim wire.Bound) (told []wire.Vigil) {
	n := vs.table.Adjacent(vs.side)
	for _, v := range vs.kept {
		if n != nil && !n.Joining && Passes(vs.self.ID, v.to, n.ID) {
			v.to = wire.BoundAt(n.ID) // the rest is that neighbor's to tell
		}
		if !reaches(vs.self.ID, claim, v.to) {
			told = append(told, wire.Vigil{To: v.to.Shifted(-vs.self.ID), Age: wire.InVigilUnits(vs.self.Now - v.since)})
		}
	}
	return told
}

func (vs *vigils) audit() {
	vs.kept = slices.DeleteFunc(vs.kept, func(v vigil) bool { return !liesOn(vs.self.ID, vs.side, v.to) || v.since > vs.self.Now })
}

// hearVigils takes up those of the adjacent neighbor. A claim is a vigil that has been kept long enough.
func (c *Claims) hearVigils(n *overlay.Neighbor, m *wire.Claims) {
	side := base.SideOf(c.self.ID, n.ID)
	toward, away := &c.gaps[side].vigils, &c.gaps[1-side].vigils
	each := func(side base.Side, take func(vigil)) {
		take(vigil{m.Bounds[side].Shifted(n.ID), base.LongAgo})
		for _, v := range m.Vigils[side] {
			take(vigil{v.To.Shifted(n.ID), c.self.Now - base.Time(v.Age)*wire.VigilUnit})
		}
	}
	toward.review()
	each(1-side, func(v vigil) {
		// One that passes over an acknowledged gateway has missed a survivor.
		if v.to == wire.BoundAt(c.self.ID) || !c.self.Joined && Passes(n.ID, v.to, c.self.ID) {
			toward.keep(vigil{wire.BoundAt(n.ID), v.since})
			away.keep(v)
		}
	})
	if !n.Joining {
		toward.cutOver(n.ID) // for a joiner they are kept, as it may have had them before a restart
	}
	upToNeighbor := toward.since(wire.BoundAt(n.ID))
	each(side, func(v vigil) {
		if Passes(c.self.ID, v.to, n.ID) {
			toward.keep(vigil{v.to, max(v.since, upToNeighbor)})
		}
	})
}
