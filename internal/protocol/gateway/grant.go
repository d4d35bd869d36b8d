package gateway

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
	dueAt, until Time
}

// splitClaim shares a claim out among the neighbors inside it. Each shares its
// piece out in turn, so many joins into one gap take logarithmic time.
func (g *Gateway) splitClaim(side base.Side) {
	var inside []*overlay.Neighbor
	for n := range g.table.Neighbors.Outward(g.self.ID, side) {
		if !g.covers(n.ID) {
			break
		}
		inside = append(inside, n)
	}
	for _, n := range slices.Backward(inside) {
		if len(g.gaps.grants) < maxGrants {
			offer := grant{to: n.Pointer, boot: n.Boot, bound: g.gaps.claims[side], nonce: g.self.Nonce(), dueAt: g.self.Now, until: g.self.Now + g.grantLife()}
			g.gaps.grants = append(g.gaps.grants, offer)
		}
		n.TellAt = min(n.TellAt, g.self.Now)
		g.setClaim(side, wire.BoundAt(n.ID))
	}
}

// grantLife ends an offer before the hold-down can have made another claim in its place.
func (g *Gateway) grantLife() Time { return g.holdDown() / 2 }

// offerGrants sends the grants that are due, the farthest piece of a claim first.
func (g *Gateway) offerGrants(share pacer.Share) {
	g.gaps.grants = slices.DeleteFunc(g.gaps.grants, func(t grant) bool {
		return t.until <= g.self.Now || max(t.until, t.dueAt) > g.self.Now+2*g.grantLife()
	})
	for i := range g.gaps.grants {
		if t := &g.gaps.grants[i]; g.pacer.MaySend(t.dueAt, share) {
			t.dueAt = g.self.Now + min(g.pacer.Timeout(0), g.grantLife()/8)
			g.self.RepairBy(t.dueAt)
			g.port.Begin()
			g.port.Put(&wire.Gap{To: t.to.ID, Grant: t.bound, Boot: t.boot, Nonce: t.nonce})
			g.pacer.Send(t.to.Address, share)
		}
	}
}

// takeGrant needs no edge: in a mass join the granter is often no neighbor, or no longer one.
func (g *Gateway) takeGrant(from *session.Sender, m *wire.Gap) {
	if len(g.table.Neighbors) == 0 {
		return // a lone gateway holds no claim, so the offer must come again
	}
	away := base.SideOf(from.ID, g.self.ID)
	if m.Boot == g.port.Boot() && g.gaps.claims[away].Kind == wire.BoundNone && g.liesOn(away, m.Grant) {
		g.setClaim(away, m.Grant)
		g.splitClaim(away)
	}
	g.pacer.Post(pacer.Chores, from.Address, &wire.Taken{Nonce: m.Nonce})
}

func (g *Gateway) endGrant(nonce uint32) {
	g.gaps.grants = slices.DeleteFunc(g.gaps.grants, func(t grant) bool { return t.nonce == nonce })
}
