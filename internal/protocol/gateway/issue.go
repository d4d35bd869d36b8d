package gateway

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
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
	if !s.inForce(g.self.Now) {
		return base.Never
	}
	age := (g.self.Now - s.toldAt).Abs()
	if age < shieldGap {
		return g.self.Now + shieldGap - age
	}
	outdated := s.Gap && (s.Topic != g.gapOn(s.side()) || s.Mending == g.vouches(s.side()))
	if outdated || age >= shieldRenewal {
		life := shieldLife
		if g.pacer.Budgets(&s.load) < coolLoad {
			life = 0
		}
		g.issueShield(s, life)
	}
	return g.self.Now + g.self.Round
}

// issueShield sends a new edition to the neighbors. One with no life withdraws the shield.
func (g *Gateway) issueShield(s *shield, life Time) {
	before, wasInForce := s.Shield, s.inForce(g.self.Now)
	if s.Gap {
		if gap := g.gapOn(s.side()); gap.From <= gap.To {
			s.Topic = gap
		} else {
			life = 0
		}
	}
	pollCost := float64(len(g.table.Neighbors)) * g.costOf(s.Topic)
	g.heat.edition++
	s.Edition, s.toldAt, s.until = g.heat.edition, g.self.Now, g.self.Now+life
	s.LifeMillis, s.PollMillis = uint16(life.Milliseconds()), uint16(min(g.pacer.Interval(pollCost, pollLoad), maxPollGap).Milliseconds())
	s.Mending = s.Gap && !g.vouches(s.side())
	m := s.Shield
	m.Deputize = true
	news := !wasInForce || differ(&before, &s.Shield)
	if news {
		g.pacer.Discard(pacer.Renewals) // or an older edition would follow. A shield can spare a renewal
	}
	g.tell(g.table.Neighbors, &m, news)
}

// gapOn returns the ids between this gateway and the nearest neighbor that answers. It may hold none.
func (g *Gateway) gapOn(side base.Side) skipplus.Range {
	end := [...]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID}[side]
	for n := range g.table.Neighbors.Outward(g.self.ID, side) {
		if !n.Doubted() {
			end = n.ID - skipplus.ID(side.Step())
			break
		}
	}
	switch {
	case end == g.self.ID:
		return skipplus.Range{From: skipplus.MaxID}
	case side == base.Left:
		return skipplus.Range{From: end, To: g.self.ID - 1}
	default:
		return skipplus.Range{From: g.self.ID + 1, To: end}
	}
}

func spans(outer, inner skipplus.Range) bool {
	return outer.From <= inner.From && inner.To <= outer.To
}

// vouches reports whether the claim on one side reaches the adjacent neighbor, and that one answers.
func (g *Gateway) vouches(side base.Side) bool {
	if n := g.table.Adjacent(side); n != nil {
		return !n.Doubted() && g.gaps.claims[side] == wire.BoundAt(n.ID)
	}
	return g.gaps.claims[side].Kind == wire.BoundEnd
}

// differ reports whether an edition is news after another. A gap that has shrunk is not,
// since those who learn of the gateways inside it go to them anyway.
func differ(old, edition *wire.Shield) bool {
	return !spans(old.Topic, edition.Topic) || old.Mending != edition.Mending
}
