package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxShields = 64
	shieldLife = 15 * time.Second
	// Above gatherLoad, in budgets, a gateway gathers a shield's queries even if it is no deputy.
	gatherLoad = 0.3
)

// shield keeps a crowd off one gateway, its subject: a popular id, the flank of a popular
// gap, or the first gateway of a popular range. The subject's neighbors are its deputies.
// They gather the queries and ask once for many. All others who know the subject know
// it from a deputy's view, and send their queries to that deputy, which they watch anyway.
type shield struct {
	wire.Shield
	until Time
	// deputy: this gateway was a neighbor of the subject when this edition came.
	deputy bool
	// teller last sent it here. It stands in for a deputy if none is known.
	teller wire.Pointer
	// load counts the requests that came here under it.
	load base.Rate
	// toldAt is when it was last sent out from here, and widenedAt when that was last done for a neighbor.
	toldAt, widenedAt Time
	// swampedAt is when it last came from a swamped neighbor.
	swampedAt Time

	gathering
}

func (s *shield) inForce(now Time) bool { return now < s.until }

// side is where a shield's gap lies.
func (s *shield) side() base.Side { return base.SideOf(s.Subject, s.Topic.From) }

func (s *shield) covers(q *wire.Query) bool {
	return s.Topic == q.Range || s.Gap && spans(s.Topic, q.Range)
}

// shieldLike returns the shield of which m is an edition, or nil.
func (g *Gateway) shieldLike(m *wire.Shield) *shield {
	for _, s := range g.shields {
		if s.Subject == m.Subject && s.Gap == m.Gap && (s.Topic == m.Topic || s.Gap && s.side() == base.SideOf(m.Subject, m.Topic.From)) {
			return s
		}
	}
	return nil
}

// addShield returns a new shield that is not in force, or nil if there is no room.
func (g *Gateway) addShield(m *wire.Shield) *shield {
	if len(g.shields) >= maxShields {
		return nil
	}
	s := &shield{Shield: *m, until: base.LongAgo, toldAt: base.LongAgo, swampedAt: base.LongAgo, widenedAt: base.LongAgo}
	s.polledAt = base.LongAgo
	g.shields = append(g.shields, s)
	return s
}

// shieldFor returns the shield that applies to a query bound for this hop: that of the
// subject nearest to the query's target, unless the hop is nearer still. The shield of
// a subject that seems to be gone applies only until its flanks have issued their own.
func (g *Gateway) shieldFor(q *wire.Query, hop skipplus.ID) (best *shield) {
	if neverGathered(q) || q.Direct && !q.Origin.IsValid() {
		return nil
	}
	target := q.Range.From
	distance := func(s *shield) uint64 { return skipplus.Distance(s.Subject, target) }
	for _, s := range g.shields {
		if s.Subject == g.self.ID || !s.inForce(g.self.Now) || !s.covers(q) || distance(s) > skipplus.Distance(hop, target) {
			continue
		}
		if q.Direct && s.Subject != hop {
			continue // a poll is gathered again only one hop from the subject, where that cannot lead in a circle
		}
		if best == nil || !g.knows(best.Subject) || distance(s) < distance(best) && g.knows(s.Subject) {
			best = s
		}
	}
	return best
}

// intercept keeps another gateway's query from a crowded hop, and reports whether it did.
func (g *Gateway) intercept(q *wire.Query, hop skipplus.ID) bool {
	s := g.shieldFor(q, hop)
	if s == nil && q.Diverted {
		// A deputy need not be nearer than its asker, so routing on from here could go in a circle.
		if s = g.standIn(q, hop); s == nil {
			g.self.Counters.Shed++
			return true
		}
	}
	if s == nil {
		return false
	}
	s.load.Add(g.self.Now, float64(max(q.Weight, 1)))
	if s.deputy || q.Diverted || s.Mending || g.pacer.Budgets(&s.load) > gatherLoad || (g.self.Now-s.swampedAt).Abs() < swampedFor {
		g.enqueue(s, q)
		g.pushBack(s)
		return true
	}
	return g.divert(s, q)
}

// parks reports whether a query will end up waiting for a gap to be mended.
func (g *Gateway) parks(q *wire.Query) bool {
	if len(g.shields) == 0 {
		return false
	}
	hop, _ := g.nextHop(q.Range.From, 0)
	s := g.shieldFor(q, hop.ID)
	return s != nil && s.Mending
}

// covering returns any other gateway's shield that is in force for a query, or nil.
func (g *Gateway) covering(q *wire.Query) *shield {
	for _, s := range g.shields {
		if s.Subject != g.self.ID && s.inForce(g.self.Now) && s.covers(q) {
			return s
		}
	}
	return nil
}

// standIn returns a place to gather a diverted query that no shield applies to here.
func (g *Gateway) standIn(q *wire.Query, hop skipplus.ID) *shield {
	if s := g.covering(q); s != nil {
		return s
	}
	m := &wire.Shield{Subject: hop, Topic: q.Range, PollMillis: uint16(g.self.Round.Milliseconds())}
	s := g.shieldLike(m)
	if s == nil {
		s = g.addShield(m)
	}
	return s
}

// divert sends a query to a deputy, and reports whether it knows one.
func (g *Gateway) divert(s *shield, q *wire.Query) bool {
	if s.deputy || !s.inForce(g.self.Now) {
		return false
	}
	var room [8]wire.Pointer
	deputies, holders := room[:0], g.table.Hints.WithID(s.Subject)
	for _, n := range g.table.Neighbors {
		if slices.ContainsFunc(holders, func(h overlay.Hint) bool { return h.Holder == n.Slot }) && !n.Suspect(g.self.Now) && n.Address != q.Origin {
			deputies = append(deputies, n.Pointer)
		}
	}
	if len(deputies) == 0 {
		if !g.knows(s.teller.ID) {
			return false
		}
		deputies = append(deputies, s.teller)
	}
	diverted := *q
	diverted.Diverted = true // no receipt is asked for, as it would double a deputy's load
	g.forward(&diverted, deputies[g.self.Random.IntN(len(deputies))])
	return true
}

// advanceShields polls for the gathered queries, drops old shields, and returns when it is next needed.
func (g *Gateway) advanceShields() Time {
	next := base.Never
	for _, s := range g.shields {
		if s.Subject == g.self.ID {
			next = min(next, g.reviewOwnShield(s))
		}
		next = min(next, g.poll(s))
	}
	g.shields = slices.DeleteFunc(g.shields, func(s *shield) bool {
		// A withdrawn edition is kept for a moment, so that an older one cannot follow it.
		idle := s.until+shieldGap <= g.self.Now && len(s.waiters) == 0 && (g.self.Now-s.load.At).Abs() > g.self.Round
		return idle || s.until > g.self.Now+shieldLife
	})
	return next
}
