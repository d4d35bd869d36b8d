package gateway

import (
	"slices"
	"time"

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

func (g *Gateway) onShield(from *sender, m *wire.Shield) {
	if m.Subject == g.id {
		return
	}
	s := g.shieldLike(m)
	if s == nil {
		if s = g.addShield(m); s == nil {
			return
		}
	}
	if m.Swamped {
		s.swampedAt = g.now
	}
	if m.Widen {
		defer g.widen(s)
	}
	// Editions are compared only while one is fresh, so a restart or a junk number costs seconds at most.
	until := g.now + min(Time(m.LifeMillis)*time.Millisecond, shieldLife)
	stale := s.until+shieldGap <= g.now || s.inForce(g.now) && until > s.until+minSilence
	if newer := int8(m.Edition - s.Edition); !stale && (newer < 0 || newer == 0 && !m.Deputize) {
		return
	}
	news := !s.inForce(g.now) || differ(&s.Shield, m) || !s.deputy
	subject := g.neighbors.find(m.Subject)
	s.Shield, s.until, s.teller, s.deputy = *m, until, from.Pointer, subject != nil || m.Deputize
	s.Swamped, s.Widen, s.Deputize = false, false, false
	g.releaseUncovered(s)
	if m.Deputize {
		// The subject tells its other neighbors itself.
		g.tell(slices.DeleteFunc(slices.Clone(g.neighbors), func(n *neighbor) bool {
			return subject != nil && g.hints.holds(subject.slot, n.ID)
		}), &s.Shield, news)
	}
}

// tell sends a shield to neighbors. Sent all at once it would hold lookups up for a round, so only news is.
func (g *Gateway) tell(neighbors []*neighbor, m *wire.Shield, news bool) {
	lane := &g.renewals
	if news {
		lane = &g.notices
	}
	for _, n := range neighbors {
		if !n.doubted && n.ID != m.Subject {
			g.post(lane, n.Address, m)
		}
	}
}

// advanceRenewals lets the next renewal go if it is due, and returns when one is.
func (g *Gateway) advanceRenewals() Time {
	if g.renewals.len() == 0 {
		return never
	}
	gap := g.interval(1, renewalLoad)
	if g.heat.renewAt > g.now && g.heat.renewAt <= g.now+gap {
		return g.heat.renewAt
	}
	if g.heat.renewAt = g.now + gap; g.notices.len() < maxChores {
		g.notices.parcels = append(g.notices.parcels, g.renewals.parcels[0])
		g.renewals.parcels = slices.Delete(g.renewals.parcels, 0, 1)
	}
	return g.heat.renewAt
}

// shareShields tells a new neighbor of the shields that it will need.
func (g *Gateway) shareShields(n *neighbor) {
	for _, s := range g.shields {
		if s.inForce(g.now) && (s.deputy || s.Subject == g.id) {
			m := s.remainder(g.now)
			m.Deputize = s.Subject == g.id
			g.tell([]*neighbor{n}, m, true)
		}
	}
}

// widen passes a gap's shield to all who know a swamped neighbor from this gateway's view.
// Queries for a wide gap funnel through the gateways near its flank, from many who do not know the flank itself.
func (g *Gateway) widen(s *shield) {
	if !s.deputy && s.inForce(g.now) && (g.now-s.widenedAt).Abs() >= shieldRenewal {
		s.widenedAt = g.now
		g.tell(g.neighbors, s.remainder(g.now), true)
	}
}

// pushBack has a swamped gateway's neighbors gather too, which bounds what it is sent whatever the crowd.
func (g *Gateway) pushBack(s *shield) {
	if g.budgets(&s.load) < swampLoad || (g.now-s.toldAt).Abs() < swampedFor*2/3 {
		return
	}
	if wide := s.varied(); wide || s.deputy {
		s.toldAt = g.now
		m := s.remainder(g.now)
		m.Swamped, m.Widen = true, wide
		g.tell(g.neighbors, m, true)
	}
}

// remind sends a shield to a gateway whose query shows that it has not got it.
// A shield so spreads outward exactly as far as its crowd is a burden.
func (g *Gateway) remind(from *sender, q *wire.Query) {
	paced := g.now < g.heat.remindAt && g.heat.remindAt < g.now+time.Second
	// An origin is not worth it, as it may never ask again.
	if len(g.shields) == 0 || q.Diverted || !q.Origin.IsValid() || g.notices.len() > 0 || paced {
		return
	}
	if s := g.shieldFor(q, g.id); s != nil && g.budgets(&s.load) > remindLoad {
		g.heat.remindAt = g.now + g.interval(1, reminderLoad)
		g.post(&g.notices, from.Address, s.remainder(g.now))
	}
}

// remainder returns the shield with what is left of its life.
func (s *shield) remainder(now Time) *wire.Shield {
	m := s.Shield
	m.LifeMillis = uint16(max(s.until-now, 0).Milliseconds())
	return &m
}
