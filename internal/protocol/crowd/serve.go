package crowd

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnReport takes in a report, if it is for a poll. Later word is always fresh enough, so it fills the holes of earlier polls too.
func (c *Crowds) OnReport(m *wire.Report) {
	s, newest := c.findPoll(m.Nonce)
	if s == nil {
		return
	}
	want := s.polls[newest].want
	if m.Dark {
		s.darkAt = c.Self.Now
		c.turnAway(s)
		return
	}
	if subject := m.Run[0].ID; len(m.Run) == 1 && !m.Proved && subject != c.Self.ID && want == (skipplus.Range{From: subject, To: subject}) {
		c.passOn(s, s.polls[newest], m)
		return
	}
	for i := newest; i >= 0; i-- {
		p := s.polls[i]
		p.hearsay = p.hearsay || m.Proved || m.Fate != wire.Alive
		if p.want != want || p.proof.Len() > 4*pollQuota || !p.proof.Add(m) {
			continue
		}
		if part, some := p.proof.Proved(want); some && (part == want || p.proof.Living(part) >= pollQuota) {
			c.takeLease(s, p, m)
			c.serve(s, p, wire.Report{Silent: m.Silent})
			s.finish(p)
			return
		}
	}
}

// turnAway tells all waiters that no poll will soon close their ranges, so that they turn to those who can.
// Those in a gap stay as well, since one poll will serve them all once its flanks have claimed it.
func (c *Crowds) turnAway(s *shield) {
	m := wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{{ID: s.Topic.From}}, Dark: true}
	if s.polls = nil; s.Gap {
		for i := len(s.waiters) - 1; i >= 0 && !s.waiters[i].told; i-- {
			s.waiters[i].told = true
			c.Replier.Reply(&m, askerOf(&s.waiters[i].query))
		}
		return
	}
	if s.Topic.From == s.Topic.To && s.Subject == c.Self.ID {
		return // as its home, this gateway canvasses for them
	}
	if m.Crowded = s.inForce(c.Self.Now) || c.Popular(); !m.Crowded {
		m.Near = c.Witness.Near(s.Topic)
	}
	c.release(s, &poll{ticket: s.tickets}, func(q *wire.Query) bool {
		c.Replier.Reply(&m, askerOf(q))
		return true
	})
}

// finish drops a poll that has served its waiters, and the earlier ones for the same.
func (s *shield) finish(p *poll) {
	s.polls = slices.DeleteFunc(s.polls, func(other *poll) bool { return other.want == p.want && other.ticket <= p.ticket })
}

// passOn hands a report to the waiters as it is: word of the one gateway that they ask about, or a flank's that it cannot vouch.
func (c *Crowds) passOn(s *shield, p *poll, m *wire.Report) {
	if m.Fate == wire.Suspected || m.Crowded {
		// The waiters stay for the verdict, or for the home's word. Their origins are told, so that they do not ask again meanwhile.
		for i := range s.waiters {
			if w := &s.waiters[i]; w.query.Range == p.want && w.ticket <= p.ticket && !w.told {
				w.told = true
				c.Replier.Reply(m, askerOf(&w.query))
			}
		}
		return
	}
	c.release(s, p, func(q *wire.Query) bool {
		if q.Range != p.want {
			return false
		}
		to := askerOf(q)
		if q.Trace && m.Fate == wire.Alive {
			to.Path = slices.Concat(q.Path, []skipplus.ID{m.Run[0].ID})
		}
		c.Replier.Reply(m, to)
		return true
	})
	s.finish(p)
}

func askerOf(q *wire.Query) reply.Asker {
	to := reply.AskerOf(q, netip.AddrPort{})
	to.Hops++
	return to
}

// release removes the waiters that came before a poll and that answer has satisfied, other gateways' polls first.
func (c *Crowds) release(s *shield, p *poll, answer func(*wire.Query) bool) {
	for _, polls := range [...]bool{true, false} {
		s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
			return w.query.Weight > 1 == polls && w.ticket <= p.ticket && answer(&w.query)
		})
	}
}

// serve answers the waiters whom a finished poll's proof satisfies.
func (c *Crowds) serve(s *shield, p *poll, model wire.Report) {
	c.release(s, p, func(q *wire.Query) bool {
		part, some := p.proof.Proved(q.Range)
		whole := some && part == q.Range
		if !whole && (!some || q.Range != p.want) || q.Lookup && p.proof.Living(part) > 0 {
			return false
		}
		model.Cut = !whole
		c.Replier.Prove(&p.proof, part, model, q.To, askerOf(q))
		return true
	})
}
