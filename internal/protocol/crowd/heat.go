package crowd

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Loads, in budgets. Queries are small, so a link takes in about 3.7 budgets of them.
const (
	// Above warmLoad a gateway keeps track of what it is asked about, and above hotLoad it issues shields.
	warmLoad, hotLoad = 0.25, 2.4
	// pollLoad is what the polls of all deputies may come to. Below coolLoad a shield is withdrawn.
	pollLoad, coolLoad = 2.2, 1.2
	// A range is popular above popularLoad of distinct searches.
	popularLoad = 0.1
	// Its members bear tiringLoad of them, or on a narrow link as many as make it popular on a fast one, before they are gathered.
	tiringLoad = 0.25
	// Above openingLoad of datagrams for ranges, a gateway opens no more of them for others.
	openingLoad = 0.35
)

const (
	// hotBacklog is how many queries above hotLoad make a crowd. Chance seldom gives so many.
	hotBacklog = 12
	// A lookup of this gateway costs one datagram. These are the costs of one for another id, and of a range with members.
	costlyQuery, costlyRange = 2, 4
	// With fewer than minDeputies the fleet is too small for a shield to be worth its hop.
	minDeputies  = 8
	maxOwnTopics = 8
	// countedMarks spans about a second of the requests that a gateway bears with no shield.
	countedMarks = 1024
	// A shield outlives two lost renewals, and is changed at most every shieldGap.
	shieldRenewal = shieldLife / 3
	shieldGap     = 400 * time.Millisecond
)

// heat measures the queries that end at this gateway.
type heat struct {
	// demand counts the requests behind them.
	demand base.Rate
	// drainedAt is when they would all have come, at hotLoad. It runs ahead of the clock while they come faster.
	drainedAt base.Time
	// ranging counts the datagrams sent for ranges.
	ranging base.Rate
	// searches counts the searches behind those, and lately has the nonces of the last few.
	searches base.Rate
	lately   [16]uint64
	// counted has a mark for each of the latest requests, while there are many.
	counted *[countedMarks]uint16
	// edition is that of the last shield issued.
	edition uint8
}

// Ranged counts the datagrams that a search of a range has this gateway send.
func (c *Crowds) Ranged(nonce uint64, datagrams int) {
	h := &c.heat
	if h.ranging.Add(c.Self.Now, float64(datagrams)); !slices.Contains(h.lately[:], nonce) {
		copy(h.lately[:], h.lately[1:])
		h.lately[len(h.lately)-1] = nonce
		h.searches.Add(c.Self.Now, 1)
	}
}

// Popular reports whether so many search a range here that they had better be gathered.
// A slow link bears as many as a fast one, since it would take far longer over gathering them.
func (c *Crowds) Popular() bool {
	return c.Pacer.Budgets(&c.heat.searches)*c.Pacer.Capacity() > popularLoad*float64(c.Self.Budget)
}

// Tired reports whether this gateway had better leave the opening of ranges to their first members, or as that one gather them.
func (c *Crowds) Tired() bool {
	searches := c.Pacer.Budgets(&c.heat.searches) * c.Pacer.Capacity()
	return searches > max(popularLoad*base.DefaultBudget, tiringLoad*float64(c.Pacer.Budget())) || c.Pacer.Budgets(&c.heat.ranging)*c.Pacer.Capacity() > openingLoad*float64(c.Self.Budget)
}

// Ending counts a query whose routing ends here. It gathers one for a range that this gateway is tired of, and reports whether it did.
func (c *Crowds) Ending(q *wire.Query) bool {
	if !q.Origin.IsValid() {
		return false
	}
	c.addHeat(q)
	if !c.opensRange(q) || !c.Tired() {
		return false
	}
	s := c.ownShield(q)
	if s != nil {
		c.Ranged(q.Nonce, 0)
		c.gather(s, q)
	}
	return s != nil
}

// opensRange reports whether a query that ends here is for a range with members: this gateway, or the one beside it.
func (c *Crowds) opensRange(q *wire.Query) bool {
	next := c.Table.Adjacent(base.Right)
	return !q.Lookup && (q.Range.Contains(c.Self.ID) || next != nil && q.Range.Contains(next.ID))
}

// costOf returns what it takes to answer a query for a topic, in datagrams.
func (c *Crowds) costOf(topic skipplus.Range) float64 {
	if topic == (skipplus.Range{From: c.Self.ID, To: c.Self.ID}) {
		return 1
	}
	if topic.From != topic.To && !spans(c.gapOn(base.SideOf(c.Self.ID, topic.From)), topic) {
		return costlyRange
	}
	return costlyQuery
}

// repeats reports whether a query is a second try of one that was counted. When paths grow longer
// every origin sends several, and a shield would then only add legs to answers that are late already.
func (h *heat) repeats(q *wire.Query) bool {
	if h.counted == nil {
		h.counted = new([countedMarks]uint16)
	}
	slot, mark := &h.counted[(q.Nonce*2+uint64(q.Copy%2))%countedMarks], uint16(q.Nonce>>16)|1
	seen := *slot == mark
	*slot = mark
	return seen
}

// addHeat counts a query, and shields this gateway from the crowd if it is part of one.
func (c *Crowds) addHeat(q *wire.Query) {
	h, now, cost := &c.heat, c.Self.Now, c.costOf(q.Range)
	if c.Pacer.Budgets(&h.demand) <= warmLoad {
		h.counted = nil
	} else if h.repeats(q) {
		return
	}
	demand := cost * float64(max(q.Weight, 1))
	h.demand.Add(now, demand)
	var s *shield
	if c.Pacer.Budgets(&h.demand) > warmLoad {
		s = c.ownShield(q)
	}
	shielded := s != nil && s.inForce(now)
	if !shielded {
		cost = demand // the polls of another's deputies bring their whole crowd
	}
	spacing := c.Pacer.Interval(1, hotLoad)
	// On a long path a burst may be over before anybody has heard of the shield.
	backlog := max(hotBacklog*spacing, (c.Pacer.RoundTrip()-base.DefaultRound)/2)
	h.drainedAt = min(max(h.drainedAt, now)+base.Time(cost*float64(spacing)), now+2*backlog)
	if s == nil {
		return
	}
	s.load.Add(now, demand)
	crowded := h.drainedAt-now > backlog && s.load.Level > h.demand.Level/4
	// If a shield is in force and the crowd still comes, some have not heard of it.
	// A budget that would go to telling the neighbors is better spent on bundles.
	if told := len(c.Table.Neighbors); crowded && told >= minDeputies && c.Pacer.Takes(told) < shieldRenewal/4 && (!shielded || (now-s.toldAt).Abs() >= shieldRenewal/2) {
		c.issue(s, shieldLife)
	}
}

// ownShield returns this gateway's shield for what is asked, in force or not, or nil if there is no room.
func (c *Crowds) ownShield(q *wire.Query) *shield {
	m := wire.Shield{Subject: c.Self.ID, Topic: q.Range, Home: q.Collect}
	if gap := c.gapOn(base.SideOf(c.Self.ID, q.Range.From)); spans(gap, q.Range) && !q.Collect {
		m.Topic, m.Gap = gap, true
	}
	own := 0
	for _, s := range c.shields {
		if s.Subject == c.Self.ID {
			own++
		}
	}
	if own >= maxOwnTopics {
		return c.shieldLike(&m)
	}
	return c.placeFor(&m)
}

// gapOn returns the ids between this gateway and the nearest neighbor that answers. It may hold none.
func (c *Crowds) gapOn(side base.Side) skipplus.Range {
	self, end := c.Self.ID, [...]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID}[side]
	for n := range c.Table.Neighbors.Outward(self, side) {
		if !n.Doubted() {
			end = n.ID - skipplus.ID(side.Step())
			break
		}
	}
	switch {
	case end == self:
		return skipplus.Range{From: skipplus.MaxID}
	case side == base.Left:
		return skipplus.Range{From: end, To: self - 1}
	default:
		return skipplus.Range{From: self + 1, To: end}
	}
}

// reviewOwn renews, corrects or withdraws a shield that is in force, and returns when to look again.
func (c *Crowds) reviewOwn(s *shield) base.Time {
	now := c.Self.Now
	if !s.inForce(now) {
		return base.Never
	}
	age := (now - s.toldAt).Abs()
	if age < shieldGap {
		return now + shieldGap - age
	}
	if s.Gap && s.Topic != c.gapOn(s.side()) || age >= shieldRenewal {
		life := shieldLife
		if c.Pacer.Budgets(&s.load) < coolLoad {
			life = 0
		}
		c.issue(s, life)
	}
	return now + c.Self.Round
}

// issue sends a new edition to the neighbors. One with no life withdraws the shield.
func (c *Crowds) issue(s *shield, life base.Time) {
	now, before, wasInForce := c.Self.Now, s.Topic, s.inForce(c.Self.Now)
	if gap := c.gapOn(s.side()); s.Gap && gap.From <= gap.To {
		s.Topic = gap
	} else if s.Gap {
		life = 0
	}
	pollCost := float64(len(c.Table.Neighbors)) * c.costOf(s.Topic)
	c.heat.edition++
	s.Edition, s.toldAt, s.until = c.heat.edition, now, now+life
	s.LifeMillis, s.PollMillis = uint16(life.Milliseconds()), uint16(min(c.Pacer.Interval(pollCost, pollLoad), maxPollGap).Milliseconds())
	m := s.Shield
	m.Deputize = true
	// A gap that has shrunk is no news, since those who learn of the gateways inside it go to them anyway.
	news := !wasInForce || !spans(before, s.Topic)
	if news {
		c.dropRenewals() // or an older edition would follow. A shield can spare a renewal
	}
	c.tell(c.Table.Neighbors, &m, news)
}
