package crowd

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxPollGap bounds the time between polls.
	maxPollGap = 2 * time.Second
	// darkFor is how long after a poll has met the dead no other is tried.
	darkFor = 600 * time.Millisecond
	// waitersPerDatagram times the budget caps the queries gathered under one shield.
	waitersPerDatagram = 16
	// recentWaiters is how far back a new waiter is compared.
	recentWaiters = 16
	// pollQuota is the page size of a poll, and pollsKept how many may be under way.
	pollQuota = 96
	pollsKept = 64
	// ownPollLoad is what the polls of a gateway's own range may take of its budget, at a datagram for every membersPerDatagram.
	ownPollLoad        = 0.4
	membersPerDatagram = 3
)

// waiter is another gateway's query, waiting for the result of a poll.
type waiter struct {
	query  wire.Query
	ticket uint64
	until  base.Time
	// pollAt is when it next needs a poll: at once, or when the last one for its range is overdue.
	pollAt base.Time
	// told: its origin has heard that a verdict or a claim is pending.
	told bool
}

// gathering is the queries waiting under one shield, oldest first.
type gathering struct {
	waiters []waiter
	// tickets numbers the waiters. A poll serves only those that came before it
	// began, so each answer still rests on word given after its request was made.
	tickets uint64
	// unreported is the weight of the waiters that came since the last poll.
	unreported int
	polledAt   base.Time
	// darkAt is when a poll last met the dead.
	darkAt base.Time
	// polls are those under way, the newest last.
	polls []*poll
	lease lease
	// wanted, unless nil, is the id to poll for when the lease is next due for renewal.
	wanted *skipplus.ID
}

// poll is a query made on behalf of the waiters. It is never repeated: the next poll fills its holes.
type poll struct {
	nonce   uint64
	want    skipplus.Range
	ticket  uint64
	askedAt base.Time
	proof   proof.Proof
	// hearsay: some of the proof is not its gateways' own word.
	hearsay bool
}

func (g *gathering) dark(now base.Time) bool { return (now - g.darkAt).Abs() < darkFor }

// waitFor is how long a gathered query is kept: as long as a verdict takes. By then its origin has sent another.
func (c *Crowds) waitFor(s *shield) base.Time {
	if s.Home || !s.Gap && s.Topic.From != s.Topic.To {
		return collectFor // a member may be slow
	}
	return base.MinSilence + 3*canvass.Hedge(c.Pacer) + min(base.Time(s.PollMillis)*time.Millisecond, maxPollGap)
}

func (c *Crowds) gather(s *shield, q *wire.Query) {
	s.unreported += int(max(q.Weight, 1))
	if c.pushBack(s); c.repeat(s, q) {
		s.want(q)
		return
	}
	recent := s.waiters[max(0, len(s.waiters)-recentWaiters):]
	if slices.ContainsFunc(recent, func(w waiter) bool { return w.query.Nonce == q.Nonce && w.query.Range == q.Range }) {
		return
	}
	if len(s.waiters) >= waitersPerDatagram*c.Self.Budget {
		// The oldest may be about to be served, so they give way only to a poll, which stands for many, or once they have had word.
		c.Self.Counters.Shed++
		single := slices.IndexFunc(s.waiters, func(w waiter) bool { return w.query.Weight <= 1 })
		if single < 0 || q.Weight <= 1 && !s.waiters[single].told {
			return
		}
		s.waiters = slices.Delete(s.waiters, single, single+1)
	}
	s.tickets++
	w := waiter{query: *q, ticket: s.tickets, until: c.Self.Now + c.waitFor(s), pollAt: c.Self.Now}
	w.query.Path, w.query.Run = slices.Clone(q.Path), nil
	s.waiters = append(s.waiters, w)
}

// dropOverdue lets go of the waiters whose origins have asked again by now, and of the polls that could serve nobody.
func (g *gathering) dropOverdue(now, waitFor base.Time) {
	for len(g.waiters) > 0 && (g.waiters[0].until <= now || g.waiters[0].until > now+2*waitFor) {
		g.waiters = g.waiters[1:]
	}
	if len(g.waiters) == 0 {
		g.polls = slices.DeleteFunc(g.polls, func(p *poll) bool { return (now - p.askedAt).Abs() > leaseLife })
	}
}

// poll sends a query on behalf of the waiters or for the lease, if one is due, and returns when the next may be.
func (c *Crowds) poll(s *shield) base.Time {
	now := c.Self.Now
	if s.polledAt = min(s.polledAt, now); len(s.waiters) == 0 {
		s.waiters = nil
		return c.renew(s)
	}
	if s.dark(now) && !s.Home {
		c.turnAway(s)
		return now + c.Self.Round
	}
	every := c.pollGap(s)
	if s.polledAt+every > now {
		return s.polledAt + every
	}
	first := slices.IndexFunc(s.waiters, func(w waiter) bool { return w.pollAt <= now })
	if first < 0 {
		return now + max(every, c.Self.Round)/2
	}
	asked := s.waiters[first].query
	overdueAt := now + c.Pacer.Timeout(0)
	if s.Home {
		overdueAt = now + base.MinSilence // a home keeps the poll until it has the answer
	} else if !asked.Lookup {
		overdueAt = now + 3*c.Pacer.Timeout(0)
	}
	for i := range s.waiters {
		if w := &s.waiters[i]; spans(asked.Range, w.query.Range) {
			w.pollAt = overdueAt
		}
	}
	c.sendPoll(s, wire.Query{Range: asked.Range, Subject: asked.Subject, Lookup: asked.Lookup, Doubt: asked.Lookup && len(s.polls) > 1})
	return now + every
}

// pollGap is the least time between two polls.
func (c *Crowds) pollGap(s *shield) base.Time {
	gap := base.Time(s.PollMillis) * time.Millisecond
	if s.Subject == c.Self.ID {
		var room [pollQuota]wire.Pointer
		members := len(c.known.Within(room[:0], s.Topic, pollQuota))
		gap = max(c.Self.Round/2, c.Pacer.Interval(float64(members)/membersPerDatagram, ownPollLoad))
	}
	return min(max(gap, c.Self.Round/10), maxPollGap)
}

// sendPoll sends a poll one tier inward: to a deputy, from there to the subject, and from the subject over its range or to the flanks.
func (c *Crowds) sendPoll(s *shield, q wire.Query) {
	p := &poll{nonce: c.Self.SearchNonce(), want: q.Range, ticket: s.tickets, askedAt: c.Self.Now}
	q.Nonce, q.Way, q.Low, q.High, q.Weight = p.nonce, wire.ByID, true, true, uint16(min(s.unreported, math.MaxUint16))
	s.polledAt, s.unreported, s.polls = c.Self.Now, 0, append(s.polls[max(0, len(s.polls)-pollsKept+1):], p)
	own := s.Subject == c.Self.ID
	if own && q.Lookup {
		q.Weight = 1 // this crowd never comes to the flanks, so they need no shield from it
	} else if q.Lookup && !s.Gap || s.Home {
		q.Way, q.Collect = wire.ByBits, s.Home
	}
	if !q.Lookup {
		q.Quota = pollQuota
	}
	if !own && c.divert(s, &q) {
		return
	}
	q.Direct, q.To = true, wire.Pointer{ID: c.Self.ID, Address: c.Port.Address()}
	if subject, ok := c.known.Find(s.Subject); ok && (!q.Lookup || s.Subject != q.Subject) {
		c.Router.Forward(&q, subject)
		return
	}
	if own && !q.Lookup {
		q.Way = wire.Beside
	}
	c.Router.Handle(&q, 0)
}

func (c *Crowds) findPoll(nonce uint64) (*shield, int) {
	for _, s := range c.shields {
		for i, p := range s.polls {
			if p.nonce == nonce {
				return s, i
			}
		}
	}
	return nil, 0
}

// Awaits reports whether a poll with this nonce is under way.
func (c *Crowds) Awaits(nonce uint64) bool {
	s, _ := c.findPoll(nonce)
	return s != nil
}
