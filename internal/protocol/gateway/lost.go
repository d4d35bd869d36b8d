package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// askLost sends a lookup to a lost peer that it asks for, besides its usual way.
// A peer that is back is so found at once, and not denied until the next knock.
func (g *Gateway) askLost(q *wire.Query) {
	if !q.Lookup || q.Hoped || g.busy() {
		return
	}
	if pointer, ok := g.contacts.Knocks.FindLost(q.Range.From); ok {
		q.Hoped = true
		g.forward(q, pointer)
	}
}

// knockInGap tries one of the peers lost from a gap that is being asked about.
func (g *Gateway) knockInGap(side base.Side) {
	inside := func(id skipplus.ID) bool { return base.SideOf(g.self.ID, id) == side && g.covers(id) }
	if (g.self.Now >= g.heat.knockAt || g.heat.knockAt > g.self.Now+g.self.Round) && g.contacts.Knocks.KnockStalest(inside) {
		g.heat.knockAt = g.self.Now + g.self.Round
	}
}
