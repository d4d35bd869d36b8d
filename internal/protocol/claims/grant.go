package claims

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxGrants is more than a gateway has neighbors to grant to.
const maxGrants = 128

// grant is a piece of a claim on offer to one run of one gateway. Its granter has given it up, so
// a lost one costs everybody inside it a hold-down. It is offered until taken, whatever becomes of the edge.
type grant struct {
	to           wire.Pointer
	boot         uint64
	bound        wire.Bound
	nonce        uint32
	dueAt, until base.Time
}

// split shares a claim out among the neighbors inside it. Each shares its
// piece out in turn, so many joins into one gap take logarithmic time.
func (c *Claims) split(side base.Side) {
	var inside []*overlay.Neighbor
	for n := range c.table.Neighbors.Outward(c.self.ID, side) {
		if !c.Covers(n.ID) {
			break
		}
		if !n.PresumedDead() {
			inside = append(inside, n)
		}
	}
	if g := &c.gaps[side]; g.bound.Kind == wire.BoundNone && len(inside) > 0 {
		g.legacy = wire.BoundAt(inside[0].ID)
		c.publish()
		return
	}
	for _, n := range slices.Backward(inside) {
		if len(c.grants) < maxGrants {
			now := c.self.Now
			c.grants = append(c.grants, grant{to: n.Pointer, boot: n.Boot, bound: c.gaps[side].bound, nonce: c.self.Nonce(), dueAt: now, until: now + c.grantLife()})
		}
		n.TellAt = min(n.TellAt, c.self.Now)
		c.set(side, wire.BoundAt(n.ID))
	}
}

// yieldToViews cuts a claim at a gateway that others keep listing, though this one cannot reach it. The dead leave the views sooner.
func (c *Claims) yieldToViews(side base.Side) {
	g, hints := &c.gaps[side], &c.table.Hints
	nearest := hints.Beside(c.self.ID, side)
	if !hints.Has(nearest) || !c.Covers(hints.Entries[nearest].ID) {
		g.listedSince = base.Never
		return
	}
	id := hints.Entries[nearest].ID
	g.listedSince = min(g.listedSince, c.self.Now)
	switch at := g.listedSince + c.holdDown()/2; {
	case c.self.Now < at:
		c.self.RepairBy(at)
	case g.bound.Kind == wire.BoundNone:
		g.legacy = wire.BoundAt(id)
		c.publish()
	default:
		c.set(side, wire.BoundAt(id))
	}
}

// grantLife ends an offer before the hold-down can have made another claim in its place.
func (c *Claims) grantLife() base.Time { return c.holdDown() / 2 }

// OfferGrants sends the grants that are due, the farthest piece of a claim first.
func (c *Claims) OfferGrants(share pacer.Share) {
	c.grants = slices.DeleteFunc(c.grants, func(g grant) bool {
		return g.until <= c.self.Now || max(g.until, g.dueAt) > c.self.Now+2*c.grantLife()
	})
	for i := range c.grants {
		if g := &c.grants[i]; c.pacer.MaySend(g.dueAt, share) {
			g.dueAt = c.self.Now + min(c.pacer.Timeout(0), c.grantLife()/8)
			c.self.RepairBy(g.dueAt)
			c.port.Begin()
			c.port.Put(&wire.Grant{To: g.to.ID, Bound: g.bound, Boot: g.boot, Nonce: g.nonce})
			c.pacer.Send(g.to.Address, share)
		}
	}
}

// OnGrant needs no edge: in a mass join the granter is often no neighbor, or no longer one.
func (c *Claims) OnGrant(from *session.Sender, m *wire.Grant) {
	if m.To != c.self.ID || len(c.table.Neighbors) == 0 {
		return // a lone gateway holds no claim, so the offer must come again
	}
	if m.Boot == c.port.Boot() {
		c.take(base.SideOf(from.ID, c.self.ID), m.Bound)
	}
	c.pacer.Post(pacer.Chores, from.Address, &wire.Taken{Nonce: m.Nonce})
}

// OnTaken ends the offer that has been confirmed.
func (c *Claims) OnTaken(m *wire.Taken) {
	c.grants = slices.DeleteFunc(c.grants, func(g grant) bool { return g.nonce == m.Nonce })
}
