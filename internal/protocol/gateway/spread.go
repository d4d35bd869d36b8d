package gateway

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// fanOut is how many gateways are asked directly. More are asked in two even tiers.
	fanOut = 12
	// A range may start at any of its first earlyReach members, which all know one another.
	earlyReach = 24
	// Above rangeLoad, in budgets, the ranges that a gateway is part of are gathered.
	rangeLoad = 0.35
)

// arrive handles a query whose routing ends here: it reports, and sees to it that the rest of the range does.
func (g *Gateway) arrive(q *wire.Query) {
	inside, routed := q.Range.Contains(g.self.ID), !q.Arrived
	var known []wire.Pointer
	if inside && q.Range.From != q.Range.To {
		known = g.cutToQuota(q)
	}
	if inside && !q.Lookup {
		g.heat.ranging.Add(g.self.Now, 1)
	}
	if routed && !inside {
		g.askLost(q) // the other flank does not, since the query may have passed it already
	}
	q.Arrived, q.Careful, q.Diverted = true, false, false
	toward := base.SideOf(g.self.ID, q.Range.From)
	if !inside {
		g.knockInGap(toward)
	}
	g.report(q)
	if q.Weight = 1; inside {
		g.spread(q, known)
	} else if n := g.table.Adjacent(toward); routed && n != nil {
		// This gateway is one flank. Its adjacent neighbor is the first member, or the other flank.
		if g.opensRange(q) {
			g.heat.ranging.Add(g.self.Now, fanOut) // for the first member, which cannot gather what comes this way
		}
		q.Low, q.High = q.Low && toward == base.Left, q.High && toward == base.Right
		g.forward(q, n.Pointer)
	}
}

func (g *Gateway) report(q *wire.Query) {
	m := &wire.Report{Run: []wire.Pointer{q.To}, Hoping: q.Hoped, Cut: q.Cut && q.Range.To == g.self.ID}
	if q.Lookup && q.Range.From == g.self.ID {
		m.Profile, m.Hoping = g.config.Profile, false
	} else {
		m.Left, m.Right = g.gaps.claims[base.Left], g.gaps.claims[base.Right]
	}
	if q.Hops == 0 && g.searches.byNonce[q.Nonce] != nil {
		m.Nonce = q.Nonce
		g.onReport(m) // the query is this gateway's own
	} else {
		g.reply(m, askerOf(q))
	}
}

// opensRange reports whether a query that ends here is for a range with members: this gateway, or the one beside it.
func (g *Gateway) opensRange(q *wire.Query) bool {
	next := g.table.Adjacent(base.Right)
	return q.Range.From != q.Range.To && (q.Range.Contains(g.self.ID) || next != nil && q.Range.Contains(next.ID))
}

// tiredOfRanges reports whether ranges take so much of the budget that they had better be gathered.
func (g *Gateway) tiredOfRanges() bool { return g.pacer.Budgets(&g.heat.ranging) > rangeLoad }

// maySpread reports whether a range can start here, a hop short of its first member.
func (g *Gateway) maySpread(q *wire.Query) bool {
	if !q.Range.Contains(g.self.ID) || g.tiredOfRanges() {
		return false
	}
	most := min(earlyReach, int(q.Quota)/2)
	return len(g.knownIn(skipplus.Range{From: q.Range.From, To: g.self.ID}, most+1)) <= most
}

// cutToQuota returns the gateways known in a query's range, having shortened a range
// that holds more than the origin can take in at once. Hints thin out with distance,
// so the first few dozen of them stand for a bounded number of gateways.
func (g *Gateway) cutToQuota(q *wire.Query) []wire.Pointer {
	if q.Quota == 0 {
		return g.knownIn(q.Range, 4*waveQuota)
	}
	keep := int(q.Quota)
	known := g.knownIn(q.Range, keep+1)
	if q.Quota = 0; len(known) > keep {
		known = known[:keep]
		q.Range.To, q.High, q.Cut = max(known[keep-1].ID, g.self.ID), false, true
	}
	return known
}

// spread splits a range among the gateways known inside it, and asks the flanks where there are none.
func (g *Gateway) spread(q *wire.Query, known []wire.Pointer) {
	middle := 0
	for middle < len(known) && known[middle].ID < g.self.ID {
		middle++
	}
	if q.Range.From < g.self.ID {
		part := *q
		part.Range.To, part.High, part.Cut = g.self.ID-1, false, false
		g.delegate(part, known[:middle], base.Left, q.Low)
	}
	if g.self.ID < q.Range.To {
		part := *q
		part.Range.From, part.Low = g.self.ID+1, false
		g.delegate(part, known[middle:], base.Right, q.High)
	}
}

func (g *Gateway) delegate(q wire.Query, known []wire.Pointer, side base.Side, flank bool) {
	if n := g.table.Adjacent(side); len(known) == 0 && flank && n != nil {
		g.forward(&q, n.Pointer)
	}
	parts := len(known)
	if parts > fanOut {
		parts = int(math.Ceil(math.Sqrt(float64(parts))))
	}
	g.heat.ranging.Add(g.self.Now, float64(parts))
	for i := range parts {
		from, to := i*len(known)/parts, (i+1)*len(known)/parts
		part := q
		if i > 0 {
			part.Range.From, part.Low = known[from-1].ID+1, false
		}
		if i < parts-1 {
			part.Range.To, part.High, part.Cut = known[to-1].ID, false, false
		}
		g.forward(&part, known[(from+to)/2])
	}
}
