package gateway

import (
	"net/netip"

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
	g.endAllSearches(ReasonStopping)
	// The adjacent neighbors hear it twice, as a lost goodbye costs them a hold-down.
	for _, side := range bothSides {
		if n := g.adjacent(side); n != nil {
			g.farewell.remaining = append(g.farewell.remaining, n.Address)
		}
	}
	for _, n := range g.neighbors {
		g.farewell.remaining = append(g.farewell.remaining, n.Address)
	}
}

// Left reports whether the goodbyes are out, which takes a few rounds at most.
func (g *Gateway) Left() bool { return g.farewell.begun && len(g.farewell.remaining) == 0 }

func (g *Gateway) sendGoodbyes() Time {
	for f := &g.farewell; len(f.remaining) > 0; f.remaining = f.remaining[1:] {
		if !g.gate.admits(g.now, lookups) {
			return g.gate.opensAt(g.now, lookups)
		}
		g.begin()
		g.put(&wire.Goodbye{Left: g.gaps.claims[left], Right: g.gaps.claims[right]})
		g.send(f.remaining[0], lookups)
	}
	return g.now + sweepEvery
}

// onGoodbye drops a neighbor at once, and inherits its claim if that continues this gateway's own.
func (g *Gateway) onGoodbye(from *sender, m *wire.Goodbye) {
	n := g.neighbors.at(from.Pointer)
	if n == nil || n.boot != from.boot {
		return
	}
	side := sideOf(g.id, n.ID)
	if beyond := [...]wire.Bound{m.Left, m.Right}[side]; n.confirmed && g.gaps.claims[side] == wire.BoundAt(n.ID) && g.liesOn(side, beyond) {
		g.setClaim(side, beyond)
	}
	g.loseNeighbor(n)
	g.lose(n.Pointer)
	g.splitClaim(side)
}
