package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Isolated reports whether no neighbor answers.
func (g *Gateway) Isolated() bool {
	return !slices.ContainsFunc(g.table.Neighbors, func(n *overlay.Neighbor) bool { return !n.Doubted() })
}

// Ping sends at once a datagram that any gateway answers at its source, and keeps nothing of. A full budget leaves it out.
func (g *Gateway) Ping(now base.Time, to netip.AddrPort) {
	g.setClock(now)
	if g.pacer.Admits(pacer.Lookups) {
		g.port.Begin()
		g.port.Bare(nil)
		g.port.Put(&wire.Direct{Step: 1})
		g.pacer.Send(to, pacer.Lookups)
	}
}

// SetSteady replaces [Config.Steady], as when an interface is switched on.
func (g *Gateway) SetSteady(now base.Time, steady bool) {
	g.setClock(now)
	g.detector.Own.SetSteady(steady)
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
