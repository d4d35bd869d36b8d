// Package claims holds a gateway's two claims: that no acknowledged gateway lies
// between it and a bound on its left, and likewise on its right.
//
// No two rightward claims overlap, nor two leftward ones. A joiner is safe from one side once
// it was granted a piece, which its granter gave up, or its neighbor is clear from that side and
// its own claim stops short. A claim that dies with its owner is taken over on evidence, or
// failing that made anew after the hold-down.
package claims

import (
	"cmp"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Claims is a gateway's share of the line, and its progress toward being acknowledged.
type Claims struct {
	self     *base.Self
	port     *session.Port
	pacer    *pacer.Pacer
	table    *overlay.Table
	detector *detector.Detector
	contacts *contact.Contacts

	gaps [2]gap
	// calmSince is when the gateway became locally stable, or never.
	calmSince base.Time
	// untold lists the neighbors that have yet to be sent the claims as they now are, which is due at tellAt.
	untold     []skipplus.ID
	tellAt     base.Time
	grants     []grant
	admissions [2]admission
}

// gap is one side of the gateway.
type gap struct {
	bound wire.Bound
	// legacy stands in while there is no bound. It rests on another's claim, so it is reported but never granted.
	legacy wire.Bound
	// grave is the nearest of the lately dead inside the claim.
	grave grave
	// sealed: the gateway at the bound was seen to claim the same gap.
	sealed bool
	// across is the adjacent neighbor, and quietSince is when the gap to it last gave any sign of holding others, or never.
	across     wire.Bound
	quietSince base.Time
	// announced: that neighbor has been told that the hold-down is over.
	announced bool
	// abuts: that neighbor takes this gateway for adjacent too. short: and its claim does not pass over this gateway.
	// spared: nor does any from this side pass over that neighbor.
	abuts, short, spared bool
	vigils               vigils
	// listedSince is since when a neighbor's view has shown a gateway inside the claim, or never.
	listedSince base.Time
}

// New returns the claims of a gateway that has none.
func New(self *base.Self, port *session.Port, link *pacer.Pacer, table *overlay.Table, watch *detector.Detector, contacts *contact.Contacts) Claims {
	c := Claims{self: self, port: port, pacer: link, table: table, detector: watch, contacts: contacts}
	c.Forget()
	return c
}

// Forget drops the claims and all progress toward others.
func (c *Claims) Forget() {
	for _, side := range base.BothSides {
		c.gaps[side] = gap{quietSince: base.Never, listedSince: base.Never, vigils: vigils{self: c.self, table: c.table, side: side}}
	}
	c.calmSince, c.tellAt, c.untold, c.grants = base.Never, base.Never, nil, nil
	c.admissions = [2]admission{{since: base.Never}, {since: base.Never}}
}

// Void is Forget with a new boot number, which makes every earlier grant worthless.
func (c *Claims) Void() {
	c.port.Reboot()
	c.Forget()
}

// Bound returns where the claim on one side ends.
func (c *Claims) Bound(side base.Side) wire.Bound {
	return cmp.Or(c.gaps[side].bound, c.gaps[side].legacy)
}

// Vouches reports whether the claim on one side reaches the adjacent neighbor, and that one answers.
func (c *Claims) Vouches(side base.Side) bool {
	n := c.table.Adjacent(side)
	return c.Bound(side) == boundAt(n) && (n == nil || !n.Doubted())
}

// boundAt returns the bound of a claim that ends at a neighbor, or with none at the end of the line.
func boundAt(n *overlay.Neighbor) wire.Bound {
	if n == nil {
		return wire.Bound{Kind: wire.BoundEnd}
	}
	return wire.BoundAt(n.ID)
}

// Passes reports whether the claim of owner, on the side where an id lies, passes over that id.
func Passes(owner skipplus.ID, bound wire.Bound, id skipplus.ID) bool {
	return bound.Kind == wire.BoundEnd && id != owner || bound.Kind == wire.BoundGateway && skipplus.Between(owner, id, bound.ID)
}

// reaches reports whether a stretch from owner to one bound takes in all of that to another.
func reaches(owner skipplus.ID, bound, other wire.Bound) bool {
	return bound == other || other.Kind == wire.BoundGateway && Passes(owner, bound, other.ID)
}

// Covers reports whether an id lies strictly inside one of the claims.
func (c *Claims) Covers(id skipplus.ID) bool {
	return Passes(c.self.ID, c.Bound(base.SideOf(c.self.ID, id)), id)
}

// liesOn reports whether a bound could end the claim of owner on that side.
func liesOn(owner skipplus.ID, side base.Side, bound wire.Bound) bool {
	return bound.Kind == wire.BoundEnd || bound.Kind == wire.BoundGateway && bound.ID != owner && base.SideOf(owner, bound.ID) == side
}

// Extend lengthens a claim that falls short of the adjacent neighbor. The caller has evidence that nobody acknowledged lies before the new bound.
func (c *Claims) Extend(side base.Side, bound wire.Bound) {
	if g := &c.gaps[side]; g.bound.Kind != wire.BoundNone || c.admissions[1-side].safe {
		c.take(side, bound)
	} else if c.lengthens(side, g.legacy, bound) {
		if g.legacy.Kind == wire.BoundGateway {
			c.HeardGone(g.legacy.ID)
		}
		g.legacy = bound
		c.split(side)
		c.publish()
	}
}

// take is Extend for a claim that is this gateway's alone.
func (c *Claims) take(side base.Side, bound wire.Bound) {
	if c.lengthens(side, c.gaps[side].bound, bound) {
		c.set(side, bound)
		c.split(side)
		c.self.RepairSoon()
	}
}

func (c *Claims) lengthens(side base.Side, old, bound wire.Bound) bool {
	return liesOn(c.self.ID, side, bound) && (old.Kind == wire.BoundNone || old.Kind == wire.BoundGateway && Passes(c.self.ID, bound, old.ID) && !c.Vouches(side))
}

func (c *Claims) set(side base.Side, bound wire.Bound) {
	if g := &c.gaps[side]; g.bound != bound {
		if old := c.Bound(side); old.Kind == wire.BoundGateway && Passes(c.self.ID, bound, old.ID) {
			c.HeardGone(old.ID)
		}
		g.bound, g.legacy, g.sealed = bound, wire.Bound{}, false
		c.publish()
	}
}

// Review keeps the claims in line with the stable set, and acknowledges the join.
func (c *Claims) Review() {
	if len(c.table.Neighbors) == 0 {
		if c.calmSince = base.Never; c.Bounds() != [2]wire.Bound{} || c.admissions[base.Left].safe || c.admissions[base.Right].safe {
			c.Void()
		}
		return
	}
	c.reviewCalm()
	for _, side := range base.BothSides {
		c.split(side)
		c.yieldToViews(side)
		c.reviewQuiet(side)
		c.gaps[side].vigils.keep(vigil{c.Bound(side), base.LongAgo})
		c.gaps[side].vigils.review()
		c.mend(side)
	}
	for _, side := range base.BothSides {
		c.reviewAdmission(side)
	}
	if c.tellUntold(); !c.self.Joined {
		c.admit()
	}
}

// Audit drops a bound that lies on the wrong side, and pulls the timers back into their range.
func (c *Claims) Audit() {
	for _, side := range base.BothSides {
		if !liesOn(c.self.ID, side, c.gaps[side].bound) {
			c.set(side, wire.Bound{})
		}
		if g := &c.gaps[side]; g.bound.Kind != wire.BoundNone || !liesOn(c.self.ID, side, g.legacy) {
			g.legacy = wire.Bound{}
		}
		c.gaps[side].announced = false
		c.gaps[side].vigils.audit()
	}
	c.tellAt = min(c.tellAt, c.self.Now+publishAfter)
}

// Scramble sets all state to junk.
func (c *Claims) Scramble(s base.Scrambler) {
	for side := range c.gaps {
		junk := c.gaps[side].vigils
		junk.kept, junk.ownTo = []vigil{{s.Bound(), s.Time()}, {s.Bound(), s.Time()}}, s.Bound()
		c.gaps[side] = gap{
			bound: s.Bound(), legacy: s.Bound(), grave: grave{s.Pointer().ID, s.Time()},
			sealed: s.Flag(), across: s.Bound(), quietSince: s.Time(), announced: s.Flag(), spared: s.Flag(), abuts: s.Flag(), short: s.Flag(),
			vigils: junk, listedSince: s.Time(),
		}
		c.admissions[side] = admission{since: s.Time(), searchedTo: s.Bound(), sweep: sweep{s.Bound(), s.Flag(), s.Time()}, passedOn: s.Flag(), safe: s.Flag()}
	}
	c.calmSince, c.tellAt, c.untold = s.Time(), s.Time(), []skipplus.ID{s.Pointer().ID}
	c.grants = []grant{{to: s.Pointer(), boot: s.Uint64(), bound: s.Bound(), nonce: s.Uint32(), dueAt: s.Time(), until: s.Time()}}
}
