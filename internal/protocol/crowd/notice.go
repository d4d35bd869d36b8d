package crowd

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Above swampLoad, in budgets, a deputy asks its neighbors to gather for it for swampedFor.
	swampLoad  = 2
	swampedFor = 2 * time.Second
	// renewalLoad is what renewals may take of the budget.
	renewalLoad = 0.1
)

// OnShield takes in an edition of another gateway's shield.
func (c *Crowds) OnShield(from *session.Sender, m *wire.Shield) {
	if m.Subject == c.Self.ID {
		return
	}
	s, now := c.placeFor(m), c.Self.Now
	if s == nil {
		return
	}
	if m.Swamped {
		s.swampedAt = now
	}
	// Editions are compared only while one is fresh, so a restart or a junk number costs seconds at most.
	until := now + min(base.Time(m.LifeMillis)*time.Millisecond, shieldLife)
	stale := s.until+shieldGap <= now || s.inForce(now) && until > s.until+base.MinSilence
	if newer := int8(m.Edition - s.Edition); !stale && (newer < 0 || newer == 0 && !m.Deputize) {
		return
	}
	news := !s.inForce(now) || !spans(s.Topic, m.Topic) || !s.deputy
	subject := c.Table.Neighbors.Find(m.Subject)
	s.Shield, s.until, s.teller, s.deputy = *m, until, from.Pointer, subject != nil || m.Deputize
	s.Swamped, s.Deputize = false, false
	if m.Deputize {
		// The subject tells its other neighbors itself.
		c.tell(slices.DeleteFunc(slices.Clone(c.Table.Neighbors), func(n *overlay.Neighbor) bool {
			return subject != nil && c.Table.Hints.Holds(subject.Slot, n.ID)
		}), &s.Shield, news)
	}
}

// tell sends a shield to neighbors. Sent all at once it would hold lookups up for a round, so only news is.
func (c *Crowds) tell(neighbors []*overlay.Neighbor, m *wire.Shield, news bool) {
	lane := pacer.Renewals
	if news {
		lane = pacer.Notices
	}
	for _, n := range neighbors {
		if !n.Doubted() && n.ID != m.Subject {
			c.Pacer.Post(lane, n.Address, m)
		}
	}
}

func (c *Crowds) dropRenewals() { c.Pacer.Discard(pacer.Renewals) }

// advanceRenewals lets the next renewal go if it is due, and returns when one is.
func (c *Crowds) advanceRenewals() base.Time {
	if c.Pacer.Waiting(pacer.Renewals) == 0 {
		return base.Never
	}
	if now, gap := c.Self.Now, c.Pacer.Interval(1, renewalLoad); c.renewAt <= now || c.renewAt > now+gap {
		c.renewAt = now + gap
		c.Pacer.Promote(pacer.Renewals, pacer.Notices)
	}
	return c.renewAt
}

// Share tells a new neighbor of the shields that it will need.
func (c *Crowds) Share(n *overlay.Neighbor) {
	for _, s := range c.shields {
		if s.inForce(c.Self.Now) && (s.deputy || s.Subject == c.Self.ID) {
			m := s.remainder(c.Self.Now)
			m.Deputize = s.Subject == c.Self.ID
			c.tell([]*overlay.Neighbor{n}, m, true)
		}
	}
}

// pushBack has a swamped deputy's neighbors gather too, which bounds what it is sent whatever the crowd.
func (c *Crowds) pushBack(s *shield) {
	if now := c.Self.Now; s.deputy && c.Pacer.Budgets(&s.load) >= swampLoad && (now-s.toldAt).Abs() >= swampedFor*2/3 {
		s.toldAt = now
		m := s.remainder(now)
		m.Swamped = true
		c.tell(c.Table.Neighbors, m, true)
	}
}

// remainder returns the shield with what is left of its life.
func (s *shield) remainder(now base.Time) *wire.Shield {
	m := s.Shield
	m.LifeMillis = uint16(max(s.until-now, 0).Milliseconds())
	return &m
}
