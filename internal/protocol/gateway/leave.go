package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// farewell is the state of a clean stop.
type farewell struct {
	begun     bool
	remaining []netip.AddrPort
}

// Leave ends all requests and starts saying goodbye. Keep driving the gateway until Left.
func (g *Gateway) Leave(now Time) {
	g.setClock(now)
	if g.farewell.begun {
		return
	}
	g.farewell.begun = true
	g.inquiries.EndAll()
	g.searches.Stop()
	// The adjacent neighbors hear it twice, as a lost goodbye costs them a verdict.
	for _, side := range base.BothSides {
		if n := g.table.Adjacent(side); n != nil {
			g.farewell.remaining = append(g.farewell.remaining, n.Address)
		}
	}
	for _, n := range g.table.Neighbors {
		g.farewell.remaining = append(g.farewell.remaining, n.Address)
	}
	g.farewell.remaining = append(g.farewell.remaining, g.herald.Farewells()...)
}

// Left reports whether the goodbyes are out, which takes a few rounds at most.
func (g *Gateway) Left() bool { return g.farewell.begun && len(g.farewell.remaining) == 0 }

func (g *Gateway) sendGoodbyes() Time {
	for f := &g.farewell; len(f.remaining) > 0; f.remaining = f.remaining[1:] {
		if !g.pacer.Admits(pacer.Lookups) {
			return g.pacer.OpensAt(pacer.Lookups)
		}
		g.port.Begin()
		g.port.Put(&wire.Goodbye{Bounds: g.claims.Bounds()})
		g.pacer.Send(f.remaining[0], pacer.Lookups)
	}
	return g.self.Now + base.SweepEvery
}

// onGoodbye drops a neighbor at once, and inherits its claim if that continues this gateway's own.
func (g *Gateway) onGoodbye(from *session.Sender, m *wire.Goodbye) {
	g.watcher.OnGoodbye(from)
	n := g.table.Neighbors.At(from.Pointer)
	if n == nil || n.Boot != from.Boot {
		return
	}
	g.witness.Record(n, m.Bounds)
	g.claims.Inherit(n, m)
	g.herald.Departing(n)
	g.table.Remove(n, overlay.Departed)
}
