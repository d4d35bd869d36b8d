package gateway

import (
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
	demand rate
	// drainedAt is when they would all have come, at hotLoad. It runs ahead of the clock while they come faster.
	drainedAt Time
	// ranging counts the datagrams sent for ranges.
	ranging rate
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
	if topic == (skipplus.Range{From: g.id, To: g.id}) {
		return 1
	}
	return costlyQuery
}

// addHeat counts a query, and shields this gateway from the crowd if it is part of one.
func (g *Gateway) addHeat(q *wire.Query) {
	h, cost := &g.heat, g.costOf(q.Range)
	demand := cost * float64(max(q.Weight, 1))
	h.demand.add(g.now, demand)
	var s *shield
	if g.budgets(&h.demand) > warmLoad {
		s = g.ownShield(q.Range)
	}
	shielded := s != nil && s.inForce(g.now)
	if !shielded {
		cost = demand // the polls of another's deputies bring their whole crowd
	}
	spacing := g.interval(1, hotLoad)
	h.drainedAt = min(max(h.drainedAt, g.now)+Time(cost*float64(spacing)), g.now+2*hotBacklog*spacing)
	if s == nil {
		return
	}
	s.load.add(g.now, demand)
	crowded := h.drainedAt-g.now > hotBacklog*spacing && s.load.level > h.demand.level/4
	// If a shield is in force and the crowd still comes, some have not heard of it.
	if crowded && len(g.neighbors) >= minDeputies && (!shielded || (g.now-s.toldAt).Abs() >= shieldRenewal/2) {
		g.issueShield(s, shieldLife)
	}
}

// ownShield returns this gateway's shield for what is asked, in force or not, or nil if there is no room.
func (g *Gateway) ownShield(asked skipplus.Range) *shield {
	m := wire.Shield{Subject: g.id, Topic: asked}
	if gap := g.gapOn(sideOf(g.id, asked.From)); spans(gap, asked) {
		m.Topic, m.Gap = gap, true
	}
	if s := g.shieldLike(&m); s != nil {
		return s
	}
	own := 0
	for _, s := range g.shields {
		if s.Subject == g.id {
			own++
		}
	}
	if own >= maxOwnTopics {
		return nil
	}
	return g.addShield(&m)
}
