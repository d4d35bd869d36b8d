package claims

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// publishedAfter is when the claims that a join has shortened are with their owners' neighbors. Were
	// the join acknowledged sooner, and the owners to die, those neighbors would speak for the old claims.
	publishedAfter = publishAfter + 150*time.Millisecond
	// LeastJoin is the least time from the cutting of a living claim until the joiner is acknowledged. Leases on absence rest on it.
	LeastJoin = publishedAfter
	// A denial takes a claim from each side, so one safe side is enough. The second
	// allows for a lost datagram, and is given up after secondSideWait: it may face a moving storm.
	secondSideWait = 1500 * time.Millisecond
)

// admission is the progress toward knowing that no claim from one side passes over this gateway.
type admission struct {
	// since is when the living claims were first seen to stop short, or never.
	since base.Time
	// searchedTo is the adjacent neighbor up to which the obituaries have been amended.
	searchedTo wire.Bound
	sweep      sweep
	// passedOn: the joiners on the other side have been told.
	passedOn bool
	// safe: the witnesses have had time to hear of it all. That stays so.
	safe bool
}

// Granted reports whether the claim that came from one side, and would pass over this gateway, is now its own.
func (c *Claims) Granted(from base.Side) bool { return c.gaps[1-from].bound.Kind != wire.BoundNone }

// uncovered reports whether no living claim from one side passes over this gateway, and it can be reached from there.
func (c *Claims) uncovered(side base.Side) bool {
	n := c.table.Adjacent(side)
	if n == nil {
		return c.gaps[side].bound.Kind == wire.BoundEnd
	}
	g := &c.gaps[side]
	return n.Mutual() && (c.Granted(side) || g.spared || g.short && c.admissions[side].sweep.done)
}

// searched reports whether no obituary from one side passes over this gateway.
func (c *Claims) searched(side base.Side) bool {
	to, n := c.admissions[side].searchedTo, c.table.Adjacent(side)
	return to == boundAt(n) || n != nil && Passes(c.self.ID, to, n.ID)
}

// clear reports whether no claim of either kind does.
func (c *Claims) clear(side base.Side) bool {
	return c.admissions[side].safe || c.uncovered(side) && c.searched(side)
}

// AwaitsClearance reports whether the gateway has found its place on a side whose obituaries are yet to be amended.
func (c *Claims) AwaitsClearance() bool {
	for _, side := range base.BothSides {
		if !c.admissions[side].safe && !c.searched(side) && (c.uncovered(side) || c.gaps[side].abuts) {
			return true
		}
	}
	return false
}

// Across returns the bound at the adjacent neighbor on one side.
func (c *Claims) Across(side base.Side) wire.Bound { return boundAt(c.table.Adjacent(side)) }

// Searched notes that of all who lie before a bound, the nearest is gone, and no obituary passes over this gateway any more.
func (c *Claims) Searched(side base.Side, to wire.Bound) {
	if a := &c.admissions[side]; a.searchedTo != to {
		a.searchedTo = to
		c.self.RepairSoon()
	}
}

// reviewAdmission takes one side as far toward being safe as it can go.
func (c *Claims) reviewAdmission(side base.Side) {
	a, g := &c.admissions[side], &c.gaps[1-side]
	if !a.safe && c.uncovered(side) {
		a.since = min(a.since, c.self.Now)
		if a.safe = c.published(side) && c.searched(side); a.safe {
			a.since = c.self.Now
		}
	}
	if c.advanceSweep(side); !a.passedOn && c.clear(side) {
		for n := range c.table.Neighbors.Outward(c.self.ID, 1-side) {
			// Those further off lie in a granted piece too, unless this gateway had to do without.
			if n.Joining && (n == c.table.Adjacent(1-side) || !c.Granted(side) && c.table.Anchored()) {
				c.detector.Probe(n)
			}
		}
	}
	if a.passedOn = c.clear(side); a.safe && g.bound.Kind == wire.BoundNone && g.legacy.Kind != wire.BoundNone {
		c.take(1-side, g.legacy)
	}
}

// published reports whether the adjacent neighbor has lived long enough to publish its claims. If that is due, it is asked.
func (c *Claims) published(side base.Side) bool {
	at, n := c.admissions[side].since+publishedAfter, c.table.Adjacent(side)
	askAt := at
	if n != nil {
		askAt -= min(n.RoundTrip*3/4, publishedAfter/4) // so that the echo comes just after the wait
	}
	if c.self.Now < askAt {
		c.self.RepairBy(askAt)
		return false
	}
	if n != nil && n.HeardAt < at && (n.HeardAt < askAt || at <= c.self.Now) {
		c.detector.Probe(n)
	}
	if c.self.Now < at {
		c.self.RepairBy(at)
		return false
	}
	return n == nil || n.HeardAt >= at
}

// admit acknowledges the join when both sides are safe, or one has been for a while.
func (c *Claims) admit() {
	at := base.Never
	for _, side := range base.BothSides {
		// Beyond the last gateway one claim makes a denial, so a side that has no neighbor will not do alone.
		if a := &c.admissions[side]; a.safe && c.admissions[1-side].safe {
			at = c.self.Now
		} else if a.safe && c.table.Adjacent(side) != nil {
			a.since = min(a.since, c.self.Now)
			at = a.since + secondSideWait
		}
	}
	if c.self.Now < at {
		c.self.RepairBy(at)
		return
	}
	c.self.Joined = true
	c.self.Notice(base.Event{Kind: base.EventJoined})
}
