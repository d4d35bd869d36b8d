package gateway

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Isolated reports whether no neighbor answers.
func (g *Gateway) Isolated() bool {
	return !slices.ContainsFunc(g.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.Doubted() })
}

// Reconnect has the gateway speak at once, since its way to the others has just returned or changed.
// Its first datagram also tells its router where it is, which may have forgotten that with the carrier.
func (g *Gateway) Reconnect(now base.Time) {
	g.setClock(now)
	g.port.ReviewAddress()
	g.port.UnpinAddress()
	for _, n := range g.table.Neighbors {
		n.ProbeBy(now)
	}
	if len(g.table.Neighbors) == 0 {
		g.contacts.Knocks.HurryAll()
	}
	g.self.RepairSoon()
}
