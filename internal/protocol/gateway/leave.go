package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// So many of the closest kin pass a goodbye on. They lie all over the line, so some keep their power.
const messengers = 3

// farewell is the state of a clean stop or a last gasp.
type farewell struct {
	begun, power bool
	remaining    []netip.AddrPort
	// sentNear and sentFar count the goodbyes to the nearer half of the neighbors, and to all others.
	sentNear, sentFar int
	// messengers are asked to repeat the goodbye to all the other neighbors. One that missed it would hold up every denial.
	messengers []*overlay.Neighbor
}

// Leave ends all requests and starts saying goodbye. Keep driving the gateway until Left.
func (g *Gateway) Leave(now base.Time) {
	g.setClock(now)
	if g.farewell.begun {
		return
	}
	g.farewell.begun, g.farewell.remaining = true, g.farewellOrder()
	g.identity.leave()
	g.inquiries.EndAll()
	g.leaves.leave()
	g.searches.Stop()
}

// LastGasp is Leave for a gateway whose power is failing. The next Advance sends all the goodbyes that
// the budget allows, and they give that reason. If the power holds, the driver starts a new gateway.
func (g *Gateway) LastGasp(now base.Time) {
	g.Leave(now)
	g.farewell.power = true
}

// farewellOrder puts those first who matter most, since a last gasp may end after one round's budget.
// Lookups for this gateway end at the neighbors that share most bits with it. Some watchers go before
// the other neighbors, because the adjacent two, who would tell them, may be losing power as well.
func (g *Gateway) farewellOrder() (order []netip.AddrPort) {
	add := func(address netip.AddrPort) {
		if !slices.Contains(order, address) {
			order = append(order, address)
		}
	}
	for _, side := range base.BothSides {
		if n := g.table.Adjacent(side); n != nil {
			add(n.Address)
		}
	}
	adjacent := slices.Clone(order)
	level := func(n *overlay.Neighbor) int { return skipplus.Level(g.self.Bits, n.Bits) }
	byLevel := slices.SortedStableFunc(slices.Values(g.table.Neighbors), func(a, b *overlay.Neighbor) int { return level(b) - level(a) })
	for _, n := range byLevel {
		add(n.Address)
	}
	g.farewell.messengers = byLevel[:min(len(byLevel), messengers)]
	neighbors := len(order)
	for _, watcher := range g.publisher.Farewells() {
		add(watcher)
	}
	if twin := g.self.TwinAt(); twin.IsValid() {
		add(twin)
	}
	kin, early := min(neighbors, g.self.Budget/2), min(len(order), neighbors+g.self.Budget/4)
	// The adjacent neighbors hear it twice, as a lost goodbye costs them a verdict.
	return slices.Concat(order[:kin], order[neighbors:early], order[kin:neighbors], adjacent, order[early:])
}

// number counts the next goodbye. Those nearby may be losing power too, and the adjacent two most of all,
// so the others are numbered apart, and by themselves pass the news to every watcher in turn.
func (f *farewell) number(neighbors []*overlay.Neighbor, own skipplus.ID) int {
	farther := 0
	if i := slices.IndexFunc(neighbors, func(n *overlay.Neighbor) bool { return n.Address == f.remaining[0] }); i >= 0 {
		for _, n := range neighbors {
			if skipplus.Distance(n.ID, own) > skipplus.Distance(neighbors[i].ID, own) {
				farther++
			}
		}
	}
	if 2*farther > len(neighbors) {
		f.sentNear++
		return f.sentNear - 1 - len(base.BothSides)
	}
	f.sentFar++
	return f.sentFar - 1
}

// Left reports whether the goodbyes are out, which takes a few rounds at most.
func (g *Gateway) Left() bool { return g.farewell.begun && len(g.farewell.remaining) == 0 }

func (g *Gateway) sendGoodbyes() base.Time {
	f, share := &g.farewell, pacer.Lookups
	if f.power {
		share = pacer.Burst
	}
	for ; len(f.remaining) > 0; f.remaining = f.remaining[1:] {
		if !g.pacer.Admits(share) {
			return g.pacer.OpensAt(share)
		}
		g.port.Begin()
		onward := slices.ContainsFunc(f.messengers, func(n *overlay.Neighbor) bool { return n.Address == f.remaining[0] })
		goodbye := &wire.Goodbye{ID: g.self.ID, Boot: g.port.Boot(), Power: f.power, Onward: onward}
		news := g.publisher.FarewellNews(goodbye, f.number(g.table.Neighbors, g.self.ID))
		if g.port.Put(goodbye); news != nil {
			g.port.Put(news)
		}
		g.pacer.Send(f.remaining[0], share)
	}
	return g.self.Now + base.SweepEvery
}

// onGoodbye drops a neighbor at once, if the goodbye is of the run that is held.
func (g *Gateway) onGoodbye(m *wire.Goodbye) {
	g.watcher.OnGoodbye(m)
	n := g.table.Neighbors.Find(m.ID)
	if n == nil || n.Boot != m.Boot {
		return
	}
	// One that has lain in the socket during a stall is no news, since the id may have a new run by now.
	news := !watch.JustWoke(&g.watcher)
	if m.Power {
		g.pacer.Brace()
	}
	if m.Onward && news {
		for _, other := range g.table.ViewOf(n) {
			if other.ID != g.self.ID {
				g.pacer.Post(pacer.Chores, other.Address, &wire.Goodbye{ID: m.ID, Boot: m.Boot, Power: m.Power})
			}
		}
	}
	g.self.Counters.Goodbyes++
	g.departures.add(departure{n.Pointer, m.Boot, g.self.Now})
	if news {
		g.publisher.Departing(n, m)
	}
	g.table.Remove(n, overlay.Departed)
	if news {
		g.noteGoodbye(n, m)
	}
}
