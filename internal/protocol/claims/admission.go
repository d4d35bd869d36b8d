package claims

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// publishedAfter is when the claims that a join has shortened are with their owners' neighbors. Were
// the join acknowledged sooner, and the owners to die, those neighbors would speak for the old claims.
const publishedAfter = publishAfter + 150*time.Millisecond

// admission is the progress of a join.
type admission struct {
	// since is when no living claim was last seen to pass over this gateway, or never.
	since base.Time
	// cleared: no obituary passes over it either.
	cleared bool
	// bequest is what the obituaries that did so leave to it.
	bequest [2]wire.Bound
}

// AwaitsClearance reports whether the gateway has found its place, and the obituaries that cover it are yet to be amended.
func (c *Claims) AwaitsClearance() bool {
	return !c.admission.cleared && len(c.table.Neighbors) > 0 && c.uncovered(base.Left) && c.uncovered(base.Right)
}

// Clear notes that no obituary covers the gateway any more. It takes their claims once it is acknowledged, if it has no others.
func (c *Claims) Clear(bequest [2]wire.Bound) {
	c.admission.cleared, c.admission.bequest = true, bequest
	c.self.RepairSoon()
}

// uncovered reports whether no claim from one side passes over this gateway, and it can be reached from there.
func (c *Claims) uncovered(side base.Side) bool {
	n, holdsPiece := c.table.Adjacent(side), c.gaps[1-side].bound.Kind != wire.BoundNone
	if n == nil {
		return c.gaps[side].bound.Kind == wire.BoundEnd
	}
	return n.Mutual() && (holdsPiece || c.gaps[side].spared)
}

// admit acknowledges the join when all is ready.
func (c *Claims) admit() {
	a := &c.admission
	if !c.self.Joined {
		if !c.uncovered(base.Left) || !c.uncovered(base.Right) {
			return
		}
		if a.since = min(a.since, c.self.Now); !c.published() || !a.cleared {
			return
		}
		c.self.Joined = true
		c.self.Notice(base.Event{Kind: base.EventJoined})
	}
	for _, side := range base.BothSides {
		if a.bequest[side].Kind != wire.BoundNone && c.gaps[side].bound.Kind == wire.BoundNone {
			c.Extend(side, a.bequest[side])
		}
	}
	a.since, a.bequest = base.Never, [2]wire.Bound{}
}

// moved starts the wait anew when a joiner has another adjacent neighbor. If it has lost the last, that one has left an obituary.
func (c *Claims) moved(from, to wire.Bound) {
	if !c.self.Joined {
		c.admission.since = base.Never
		c.admission.cleared = c.admission.cleared && !(from.Kind == wire.BoundGateway && Passes(c.self.ID, to, from.ID))
	}
}

// published reports whether the adjacent neighbors have lived long enough to publish their claims. If that is due, they are asked.
func (c *Claims) published() bool {
	at := c.admission.since + publishedAfter
	if c.self.Now < at {
		c.self.RepairBy(at)
		return false
	}
	heard := true
	for _, side := range base.BothSides {
		if n := c.table.Adjacent(side); n != nil && n.HeardAt < at {
			heard = false
			c.detector.ProbeNow(n)
		}
	}
	return heard
}
