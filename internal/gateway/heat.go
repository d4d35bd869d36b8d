package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/skipplus"
	"fernmoor.example/fernmoor/internal/wire"
)

// Loads, in budgets. Queries are small, so a link takes in about 3.7 budgets of them.
var (
	// Above warmLoad a gateway keeps track of what it is asked about.
	warmLoad = 0.25
	// Above hotLoad it issues shields, and it withdraws one whose topic has fallen below coolLoad.
	hotLoad  = knob("hot", 2.4)
	coolLoad = knob("cool", 1.2)
	// pollLoad is what the polls of all its deputies may come to.
	pollLoad = knob("poll", 2.2)
)

const (
	// hotBacklog is how many queries above hotLoad make a crowd. Chance seldom gives so many.
	hotBacklog = 12
	// costlyQuery is the weight of a query for a gap or a range, whose answer takes more than one datagram.
	costlyQuery = 2
	// With fewer than minDeputies the fleet is too small for a shield to be worth its hop.
	minDeputies  = 8
	maxOwnTopics = 8
	// A shield outlives two lost renewals, and is changed at most every shieldGap.
	shieldRenewal = shieldLife / 3
	shieldGap     = 400 * time.Millisecond
	// mendingPollMillis leaves a flank its budget for the repair that the polls are waiting for.
	mendingPollMillis = 1500
)

// heat measures the queries that end at this gateway.
type heat struct {
	// demand counts the requests behind them.
	demand rate
	// drainedAt is when they would all have come, at hotLoad. It runs ahead of the clock while they come faster.
	drainedAt Time
	// ranging counts the datagrams sent for ranges.
	ranging rate
	// reported spots the second copy of a range.
	reported, repeats recentQueries
	edition  uint8
	// remindAt and knockAt pace the reminders and the knocks that queries cause.
	remindAt, renewAt, knockAt Time
}

// terminate handles a query for which no nearer gateway is known.
func (g *Gateway) terminate(q *wire.Query) {
	g.addHeat(q)
	if q.Range.From != q.Range.To && q.Range.Contains(g.id) && g.tiredOfRanges() {
		if s := g.ownShield(q); s != nil {
			g.enqueue(s, q)
			return
		}
	}
	g.arrive(q)
}

// addHeat counts a query, and shields this gateway from the crowd if it is part of one.
func (g *Gateway) addHeat(q *wire.Query) {
	h := &g.heat
	cost, weight := 1.0, float64(max(q.Weight, 1))
	if q.Range != (skipplus.Range{From: g.id, To: g.id}) {
		cost = costlyQuery
	}
	h.demand.add(g.now, cost*weight)
	var s *shield
	if g.budgets(&h.demand) > warmLoad {
		s = g.ownShield(q)
	}
	if s != nil && s.inForce(g.now) {
		weight = 1 // what matters now is whether the shield holds
	}
	spacing := g.interval(1, hotLoad)
	h.drainedAt = min(max(h.drainedAt, g.now)+Time(cost*weight*float64(spacing)), g.now+2*hotBacklog*spacing)
	if s == nil {
		return
	}
	s.load.add(g.now, cost*float64(max(q.Weight, 1)))
	crowded := h.drainedAt-g.now > hotBacklog*spacing && s.load.levelAt(g.now) > h.demand.levelAt(g.now)/4
	if crowded && (!s.inForce(g.now) || (g.now-s.toldAt).Abs() >= shieldRenewal/2) && len(g.neighbors) >= minDeputies {
		g.issueShield(s, shieldLife)
	}
}

// ownShield returns this gateway's shield for the topic of a query, in force or not, or nil if there is no room.
func (g *Gateway) ownShield(q *wire.Query) *shield {
	m := wire.Shield{Subject: g.id, Topic: q.Range}
	if gap := g.gapOn(sideOf(g.id, q.Range.From)); spans(gap, q.Range) {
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

// reviewOwnShield renews, corrects or withdraws a shield that is in force, and returns when to look again.
func (g *Gateway) reviewOwnShield(s *shield) Time {
	if !s.inForce(g.now) {
		return never
	}
	age := (g.now - s.toldAt).Abs()
	if age < shieldGap {
		return g.now + shieldGap - age
	}
	if age >= shieldRenewal || s.Gap && (s.Topic != g.gapOn(s.side()) || s.PollMillis == mendingPollMillis && g.vouches(s.side())) {
		life := shieldLife
		if g.budgets(&s.load) < coolLoad {
			life = 0
		}
		g.issueShield(s, life)
	}
	return g.now + g.config.Round
}

// issueShield sends a new edition to the neighbors. One with no life withdraws the shield.
func (g *Gateway) issueShield(s *shield, life Time) {
	before, wasInForce := s.Shield, s.inForce(g.now)
	if s.Gap {
		if gap := g.gapOn(s.side()); gap.From <= gap.To {
			s.Topic = gap
		} else {
			life = 0
		}
	}
	pollCost := float64(len(g.neighbors))
	if s.Topic != (skipplus.Range{From: g.id, To: g.id}) {
		pollCost *= costlyQuery
	}
	g.heat.edition++
	s.Edition, s.toldAt, s.until = g.heat.edition, g.now, g.now+life
	s.LifeMillis, s.PollMillis = uint16(life.Milliseconds()), uint16(min(g.interval(pollCost, pollLoad), maxPollGap).Milliseconds())
	if s.Gap && !g.vouches(s.side()) {
		s.PollMillis = mendingPollMillis
	}
	m := s.Shield
	m.Deputize = true
	g.tell(g.neighbors, &m, !wasInForce || differ(&s.Shield, &before))
}

// gapOn returns the ids between this gateway and the nearest neighbor that answers. It may hold none.
func (g *Gateway) gapOn(side side) skipplus.Range {
	end := [...]skipplus.ID{left: 0, right: skipplus.MaxID}[side]
	for n := range g.neighbors.outward(g.id, side) {
		if !n.doubted {
			end = n.ID - skipplus.ID(side.step())
			break
		}
	}
	switch {
	case end == g.id:
		return skipplus.Range{From: skipplus.MaxID}
	case side == left:
		return skipplus.Range{From: end, To: g.id - 1}
	default:
		return skipplus.Range{From: g.id + 1, To: end}
	}
}

func spans(outer, inner skipplus.Range) bool {
	return outer.From <= inner.From && inner.To <= outer.To
}

// recentQueries remembers the last few nonces.
type recentQueries struct {
	nonces [16]uint64
	turn   uint8
}

// saw reports whether a key has been here lately, and remembers it.
func (r *recentQueries) saw(key uint64) bool {
	if slices.Contains(r.nonces[:], key) {
		return true
	}
	r.turn++
	r.nonces[r.turn%uint8(len(r.nonces))] = key
	return false
}

// vouches reports whether the claim on one side reaches the adjacent neighbor, and that one answers.
func (g *Gateway) vouches(side side) bool {
	if n := g.adjacent(side); n != nil {
		return !n.doubted && g.gaps.claims[side] == wire.BoundAt(n.ID)
	}
	return g.gaps.claims[side].Kind == wire.BoundEnd
}

// differ reports whether one edition is news after another.
func differ(a, b *wire.Shield) bool {
	return a.Topic != b.Topic || a.PollMillis > 2*b.PollMillis || b.PollMillis > 2*a.PollMillis
}
