package gateway

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// pollLoad is what the polls of all deputies may come to, in budgets. Below coolLoad a shield is withdrawn.
	pollLoad = 2.2
	coolLoad = 1.2
	// A shield outlives two lost renewals, and is changed at most every shieldGap.
	shieldRenewal = shieldLife / 3
	shieldGap     = 400 * time.Millisecond
)

// reviewOwnShield renews, corrects or withdraws a shield that is in force, and returns when to look again.
func (g *Gateway) reviewOwnShield(s *shield) Time {
	if !s.inForce(g.now) {
		return never
	}
	age := (g.now - s.toldAt).Abs()
	if age < shieldGap {
		return g.now + shieldGap - age
	}
	outdated := s.Gap && (s.Topic != g.gapOn(s.side()) || s.Mending == g.vouches(s.side()))
	if outdated || age >= shieldRenewal {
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
	pollCost := float64(len(g.neighbors)) * g.costOf(s.Topic)
	g.heat.edition++
	s.Edition, s.toldAt, s.until = g.heat.edition, g.now, g.now+life
	s.LifeMillis, s.PollMillis = uint16(life.Milliseconds()), uint16(min(g.interval(pollCost, pollLoad), maxPollGap).Milliseconds())
	s.Mending = s.Gap && !g.vouches(s.side())
	m := s.Shield
	m.Deputize = true
	news := !wasInForce || differ(&before, &s.Shield)
	if news {
		g.renewals.parcels = nil // or an older edition would follow. A shield can spare a renewal
	}
	g.tell(g.neighbors, &m, news)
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

// vouches reports whether the claim on one side reaches the adjacent neighbor, and that one answers.
func (g *Gateway) vouches(side side) bool {
	if n := g.adjacent(side); n != nil {
		return !n.doubted && g.gaps.claims[side] == wire.BoundAt(n.ID)
	}
	return g.gaps.claims[side].Kind == wire.BoundEnd
}

// differ reports whether an edition is news after another. A gap that has shrunk is not,
// since those who learn of the gateways inside it go to them anyway.
func differ(old, edition *wire.Shield) bool {
	return !spans(old.Topic, edition.Topic) || old.Mending != edition.Mending
}
