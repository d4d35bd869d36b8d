package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Loads at one gateway, in budgets.
const (
	// Above remindLoad of one shield's queries, it passes the shield on to those who send them.
	remindLoad = 0.3
	// Above swampLoad a deputy, or a gateway near a wide gap, asks its neighbors to gather for it.
	swampLoad = 2
	// Renewals may take renewalLoad, and reminders reminderLoad.
	renewalLoad, reminderLoad = 0.1, 0.25
)

// swampedFor is how long a swamped gateway's neighbors gather for it.
const swampedFor = 2 * time.Second

func (g *Gateway) onShield(from *session.Sender, m *wire.Shield) {
	if m.Subject == g.self.ID {
		return
	}
	s := g.shieldLike(m)
	if s == nil {
		if s = g.addShield(m); s == nil {
			return
		}
	}
	if m.Swamped {
		s.swampedAt = g.self.Now
	}
	if m.Widen {
		defer g.widen(s)
	}
	// Editions are compared only while one is fresh, so a restart or a junk number costs seconds at most.
	until := g.self.Now + min(Time(m.LifeMillis)*time.Millisecond, shieldLife)
	stale := s.until+shieldGap <= g.self.Now || s.inForce(g.self.Now) && until > s.until+base.MinSilence
	if newer := int8(m.Edition - s.Edition); !stale && (newer < 0 || newer == 0 && !m.Deputize) {
		return
	}
	news := !s.inForce(g.self.Now) || differ(&s.Shield, m) || !s.deputy
	subject := g.table.Neighbors.Find(m.Subject)
	s.Shield, s.until, s.teller, s.deputy = *m, until, from.Pointer, subject != nil || m.Deputize
	s.Swamped, s.Widen, s.Deputize = false, false, false
	g.releaseUncovered(s)
	if m.Deputize {
		// The subject tells its other neighbors itself.
		g.tell(slices.DeleteFunc(slices.Clone(g.table.Neighbors), func(n *overlay.Neighbor) bool {
			return subject != nil && g.table.Hints.Holds(subject.Slot, n.ID)
		}), &s.Shield, news)
	}
}

// tell sends a shield to neighbors. Sent all at once it would hold lookups up for a round, so only news is.
func (g *Gateway) tell(neighbors []*overlay.Neighbor, m *wire.Shield, news bool) {
	lane := pacer.Renewals
	if news {
		lane = pacer.Notices
	}
	for _, n := range neighbors {
		if !n.Doubted() && n.ID != m.Subject {
			g.pacer.Post(lane, n.Address, m)
		}
	}
}

// advanceRenewals lets the next renewal go if it is due, and returns when one is.
func (g *Gateway) advanceRenewals() Time {
	if g.pacer.Waiting(pacer.Renewals) == 0 {
		return base.Never
	}
	gap := g.pacer.Interval(1, renewalLoad)
	if g.heat.renewAt > g.self.Now && g.heat.renewAt <= g.self.Now+gap {
		return g.heat.renewAt
	}
	g.heat.renewAt = g.self.Now + gap
	g.pacer.Promote(pacer.Renewals, pacer.Notices)
	return g.heat.renewAt
}

// shareShields tells a new neighbor of the shields that it will need.
func (g *Gateway) shareShields(n *overlay.Neighbor) {
	for _, s := range g.shields {
		if s.inForce(g.self.Now) && (s.deputy || s.Subject == g.self.ID) {
			m := s.remainder(g.self.Now)
			m.Deputize = s.Subject == g.self.ID
			g.tell([]*overlay.Neighbor{n}, m, true)
		}
	}
}

// widen passes a gap's shield to all who know a swamped neighbor from this gateway's view.
// Queries for a wide gap funnel through the gateways near its flank, from many who do not know the flank itself.
func (g *Gateway) widen(s *shield) {
	if !s.deputy && s.inForce(g.self.Now) && (g.self.Now-s.widenedAt).Abs() >= shieldRenewal {
		s.widenedAt = g.self.Now
		g.tell(g.table.Neighbors, s.remainder(g.self.Now), true)
	}
}

// pushBack has a swamped gateway's neighbors gather too, which bounds what it is sent whatever the crowd.
func (g *Gateway) pushBack(s *shield) {
	if g.pacer.Budgets(&s.load) < swampLoad || (g.self.Now-s.toldAt).Abs() < swampedFor*2/3 {
		return
	}
	if wide := s.varied(); wide || s.deputy {
		s.toldAt = g.self.Now
		m := s.remainder(g.self.Now)
		m.Swamped, m.Widen = true, wide
		g.tell(g.table.Neighbors, m, true)
	}
}

// remind sends a shield to a gateway whose query shows that it has not got it.
// A shield so spreads outward exactly as far as its crowd is a burden.
func (g *Gateway) remind(from *session.Sender, q *wire.Query) {
	paced := g.self.Now < g.heat.remindAt && g.heat.remindAt < g.self.Now+time.Second
	// An origin is not worth it, as it may never ask again.
	if len(g.shields) == 0 || q.Diverted || !q.Origin.IsValid() || g.pacer.Waiting(pacer.Notices) > 0 || paced {
		return
	}
	if s := g.shieldFor(q, g.self.ID); s != nil && g.pacer.Budgets(&s.load) > remindLoad {
		g.heat.remindAt = g.self.Now + g.pacer.Interval(1, reminderLoad)
		g.pacer.Post(pacer.Notices, from.Address, s.remainder(g.self.Now))
	}
}

// remainder returns the shield with what is left of its life.
func (s *shield) remainder(now Time) *wire.Shield {
	m := s.Shield
	m.LifeMillis = uint16(max(s.until-now, 0).Milliseconds())
	return &m
}
