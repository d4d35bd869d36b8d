package crowd

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// leaseLife is how long the claims of the living on a gap stay true, from when they were asked for.
	// A join into the gap must cut one of them, and then wait. The rest of that wait allows for clocks that drift.
	leaseLife = claims.LeastJoin - 100*time.Millisecond
	// A lease that is in use is renewed every renewGap, so that it outlasts a lost poll.
	renewGap = leaseLife / 4
)

// lease is a gap that holds nobody acknowledged until some time. Until then a crowd is told so with no poll.
type lease struct {
	gap   skipplus.Range
	until base.Time
	// flanks are passed on as hints for watchers. Their word is too old to list them.
	flanks []wire.Pointer
}

func (l lease) holds(now base.Time) bool { return now < l.until && l.until <= now+leaseLife }

// repeat answers a query from a shield's lease, and reports whether it could. All get the same report, so it can be bundled.
func (c *Crowds) repeat(s *shield, q *wire.Query) bool {
	l, now := s.lease, c.Self.Now
	if !l.holds(now) || !spans(l.gap, q.Range) || len(l.flanks) == 0 {
		return false
	}
	m := wire.Report{Fate: wire.Unknown, Run: l.flanks, Proved: true, Span: l.gap, Due: uint8((l.until - now) / wire.PaceUnit)}
	c.Replier.Reply(&m, askerOf(q))
	return true
}

// lend is repeat for a gateway that can do without a lease, and takes one only for a crowd.
func (c *Crowds) lend(s *shield, q *wire.Query) bool {
	if s == nil || c.Pacer.Budgets(&s.load) <= leaseLoad || c.Pacer.RoundTrip() > leaseLife/2 {
		return false
	}
	s.want(q)
	return c.repeat(s, q)
}

// want has the next poll that is due for a lease ask what this query does.
func (g *gathering) want(q *wire.Query) {
	g.wanted = new(q.Range.From)
}

// renew polls for a lease that is in use, and returns when it is next needed.
func (c *Crowds) renew(s *shield) base.Time {
	if s.wanted == nil {
		return base.Never
	}
	if due := s.polledAt + max(renewGap, c.pollGap(s)); due > c.Self.Now {
		return due
	}
	id := *s.wanted
	s.wanted = nil
	c.sendPoll(s, wire.Query{Range: skipplus.Range{From: id, To: id}, Subject: id, Lookup: true})
	return base.Never
}

// takeLease keeps what a finished poll allows: the rest of another's lease, or a new one on the word of both flanks.
func (c *Crowds) takeLease(s *shield, p *poll, last *wire.Report) {
	l := lease{last.Span, p.askedAt + min(base.Time(last.Due)*wire.PaceUnit, leaseLife), slices.Clone(last.Run[:min(len(last.Run), 2)])}
	if !last.Proved {
		gap, empty := emptyAround(&p.proof, p.want)
		if !empty || p.hearsay {
			return
		}
		l = lease{gap: gap, until: p.askedAt + leaseLife}
		for _, flank := range p.proof.Around(gap) {
			l.flanks = append(l.flanks, flank.Pointer)
		}
	}
	if l.holds(c.Self.Now) {
		s.lease = l
		c.release(s, &poll{ticket: s.tickets}, func(q *wire.Query) bool { return c.repeat(s, q) })
	}
}

// emptyAround returns the whole gap in which a range lies, and whether that is proved to hold nobody.
func emptyAround(p *proof.Proof, r skipplus.Range) (gap skipplus.Range, empty bool) {
	gap.To = skipplus.MaxID
	for _, beside := range p.Around(r) {
		switch {
		case beside.ID < r.From:
			gap.From = beside.ID + 1
		case beside.ID > r.To:
			gap.To = beside.ID - 1
		default:
			return gap, false
		}
	}
	part, some := p.Proved(gap)
	return gap, some && part == gap
}
