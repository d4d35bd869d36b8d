package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Loads, in budgets. Queries are small, so a link takes in about 3.7 budgets of them.
const (
	// Above warmLoad a gateway keeps track of what it is asked about.
	warmLoad = 0.25
	// Above hotLoad it issues shields.
	hotLoad = 2.4
)

const (
	// hotBacklog is how many queries above hotLoad make a crowd. Chance seldom gives so many.
	hotBacklog = 12
	// costlyQuery is the cost of a query for a gap or a range, whose answer takes more than one datagram.
	costlyQuery = 2
	// With fewer than minDeputies the fleet is too small for a shield to be worth its hop.
	minDeputies  = 8
	maxOwnTopics = 8
)

// heat measures the queries that end at this gateway.
type heat struct {
	// demand counts the requests behind them.
	demand base.Rate
	// drainedAt is when they would all have come, at hotLoad. It runs ahead of the clock while they come faster.
	drainedAt Time
	// ranging counts the datagrams sent for ranges.
	ranging base.Rate
	// edition is that of the last shield issued.
	edition uint8
	// These pace the reminders, renewals and knocks that queries cause.
	remindAt, renewAt, knockAt Time
}

// terminate handles a query for which no nearer gateway is known.
func (g *Gateway) terminate(q *wire.Query) {
	g.addHeat(q)
	if !neverGathered(q) && g.opensRange(q) && g.tiredOfRanges() {
		if s := g.ownShield(q.Range); s != nil {
			g.enqueue(s, q)
			return
		}
	}
	g.arrive(q)
}

// costOf returns what it takes to answer a query for a topic, in datagrams.
func (g *Gateway) costOf(topic skipplus.Range) float64 {
	if topic == (skipplus.Range{From: g.self.ID, To: g.self.ID}) {
		return 1
	}
	return costlyQuery
}

// addHeat counts a query, and shields this gateway from the crowd if it is part of one.
func (g *Gateway) addHeat(q *wire.Query) {
	h, cost := &g.heat, g.costOf(q.Range)
	demand := cost * float64(max(q.Weight, 1))
	h.demand.Add(g.self.Now, demand)
	var s *shield
	if g.pacer.Budgets(&h.demand) > warmLoad {
		s = g.ownShield(q.Range)
	}
	shielded := s != nil && s.inForce(g.self.Now)
	if !shielded {
		cost = demand // the polls of another's deputies bring their whole crowd
	}
	spacing := g.pacer.Interval(1, hotLoad)
	h.drainedAt = min(max(h.drainedAt, g.self.Now)+Time(cost*float64(spacing)), g.self.Now+2*hotBacklog*spacing)
	if s == nil {
		return
	}
	s.load.Add(g.self.Now, demand)
	crowded := h.drainedAt-g.self.Now > hotBacklog*spacing && s.load.Level > h.demand.Level/4
	// If a shield is in force and the crowd still comes, some have not heard of it.
	if crowded && len(g.table.Neighbors) >= minDeputies && (!shielded || (g.self.Now-s.toldAt).Abs() >= shieldRenewal/2) {
		g.issueShield(s, shieldLife)
	}
}

// ownShield returns this gateway's shield for what is asked, in force or not, or nil if there is no room.
func (g *Gateway) ownShield(asked skipplus.Range) *shield {
	m := wire.Shield{Subject: g.self.ID, Topic: asked}
	if gap := g.gapOn(base.SideOf(g.self.ID, asked.From)); spans(gap, asked) {
		m.Topic, m.Gap = gap, true
	}
	if s := g.shieldLike(&m); s != nil {
		return s
	}
	own := 0
	for _, s := range g.shields {
		if s.Subject == g.self.ID {
			own++
		}
	}
	if own >= maxOwnTopics {
		return nil
	}
	return g.addShield(&m)
}
