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
	// A gap or an absent id is worth a lease above leaseLoad.
	leaseLoad = warmLoad / 4
	// pollLoad is what the polls of all deputies may come to. Below coolLoad a shield is withdrawn.
	pollLoad, coolLoad = 2.2, 1.2
	// A range is popular above popularLoad of distinct searches.
	popularLoad = 0.1
	// Unless their links are slow, its members bear tiringLoad of them before they are gathered.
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
	// So many canvasses that ask about one gateway within RateMemory are a crowd.
	crowdOfCanvasses = 6
	questionsKept    = 4 * crowdOfCanvasses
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
	// canvassed are the latest questions of distinct canvasses.
	canvassed []question
	// counted has a mark for each of the latest requests, while there are many.
	counted *[countedMarks]uint16
	// edition is that of the last shield issued.
	edition uint8
}

// question is one query of a canvass.
type question struct {
	nonce   uint64
	subject skipplus.ID
	at      base.Time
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

// rangeLoad returns a rate in default budgets, or in this gateway's own if that is larger.
// A slow link or a small budget bears as many ranges as the usual, since it would take far longer over gathering them.
func (c *Crowds) rangeLoad(r *base.Rate) float64 {
	return c.Pacer.Budgets(r) * c.Pacer.Capacity() / c.Self.Round.Seconds() / max(float64(c.Self.Budget)/c.Self.Round.Seconds(), base.DefaultBudget/base.DefaultRound.Seconds())
}

// Popular reports whether so many search a range here that one had better mend it for all.
func (c *Crowds) Popular() bool { return c.rangeLoad(&c.heat.searches) > popularLoad }

// Tired reports whether this gateway had better leave the opening of ranges to their first members, or as that one gather them.
func (c *Crowds) Tired() bool {
	return c.rangeLoad(&c.heat.searches) > tiringLoad || c.Pacer.Slowed() && c.Popular() || c.rangeLoad(&c.heat.ranging) > openingLoad
}

// Crowded counts a query that this gateway answers, and reports whether so many search the same range that one had better do it for all.
// A flank or a witness is asked about many ranges, so its load as a whole says nothing of that.
func (c *Crowds) Crowded(q *wire.Query) bool {
	h, now := &c.heat, c.Self.Now
	if !q.Canvass {
		return !q.Lookup && q.Range.Contains(c.Self.ID) && c.Popular()
	}
	if h.ranging.Add(now, 1); !q.Range.Contains(q.Subject) {
		return false // canvasses for all sorts of ranges make their way through the same few gateways
	}
	h.canvassed = slices.DeleteFunc(h.canvassed, func(old question) bool { return (now-old.at).Abs() > base.RateMemory || old.nonce == q.Nonce })
	h.canvassed = append(h.canvassed[max(0, len(h.canvassed)-questionsKept+1):], question{q.Nonce, q.Subject, now})
	alike := 0
	for _, old := range h.canvassed {
		if old.subject == q.Subject {
			alike++
		}
	}
	return alike >= crowdOfCanvasses
}

// Count notes a query that this gateway answers itself.
func (c *Crowds) Count(q *wire.Query) { c.addHeat(q) }

// Unheard counts a lookup of an id that its best kin, this gateway, has not heard of, and reports whether it has taken it.
// It is the home of a popular one, whose crowd would otherwise go on to the flanks and the witnesses.
func (c *Crowds) Unheard(q *wire.Query) bool {
	s := c.addHeat(q)
	if c.lend(s, q) {
		return true
	}
	if s == nil || s.Gap || c.Pacer.Budgets(&s.load) <= warmLoad {
		return false
	}
	c.Replier.Reply(&wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{{ID: q.Subject}}, Crowded: true, Due: wire.InPaceUnits(homeTakes)}, askerOf(q))
	c.gather(s, q)
	return true
}

// Ending counts a query whose way along the line ends here, and reports whether it has taken it:
// one for a gap that is leased or yet to be claimed, or for a range that this gateway is tired of.
func (c *Crowds) Ending(q *wire.Query) bool {
	if s := c.addHeat(q); s != nil && s.Gap {
		if s.dark(c.Self.Now) {
			c.gather(s, q)
			return true
		}
		return c.lend(s, q)
	}
	if !q.Origin.IsValid() || !c.opensRange(q) || !c.Tired() {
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

// addHeat counts another gateway's query, and shields this one from the crowd if it is part of one.
// While this gateway is warm, it returns its shield for what is asked.
func (c *Crowds) addHeat(q *wire.Query) (s *shield) {
	if !q.Origin.IsValid() {
		return nil
	}
	h, now, cost := &c.heat, c.Self.Now, c.costOf(q.Range)
	if c.Pacer.Budgets(&h.demand) <= warmLoad {
		h.counted = nil
	} else if s = c.ownShield(q); h.repeats(q) {
		return s
	}
	demand := cost * float64(max(q.Weight, 1))
	if h.demand.Add(now, demand); s == nil && c.Pacer.Budgets(&h.demand) > warmLoad {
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
		return nil
	}
	s.load.Add(now, demand)
	// A shield costs each neighbor most of a round's budget, so a burst alone is no reason for one.
	crowded := h.drainedAt-now > backlog && s.load.Level > h.demand.Level/4 && c.Pacer.Budgets(&s.load) > coolLoad
	// If a shield is in force and the crowd still comes, some have not heard of it.
	// A budget that would go to telling the neighbors is better spent on bundles.
	if told := len(c.Table.Neighbors); crowded && told >= minDeputies && c.Pacer.Takes(told) < shieldRenewal/4 && (!shielded || (now-s.toldAt).Abs() >= shieldRenewal/2) {
		c.issue(s, shieldLife)
	}
	return s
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
