// Package crowd keeps a crowd off one gateway, its subject: a popular id, the witness
// of one, the flank of a popular gap, or the first member of a popular range.
//
// The subject issues a shield, and its neighbors become its deputies. They gather the
// queries and ask once for many. All others who know the subject know it from a deputy's
// view, and send their queries to that deputy, which they watch anyway.
package crowd

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

const (
	maxShields = 64
	shieldLife = 15 * time.Second
	// Above gatherLoad, in budgets, a gateway gathers a shield's queries even if it is no deputy.
	gatherLoad = 0.3
)

// Router sends queries.
type Router interface {
	Forward(q *wire.Query, to wire.Pointer) bool
	Handle(q *wire.Query, failures uint8)
}

// Parts are the layers that crowds work with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Witness  *witness.Witness
	Replier  *reply.Replier
	Router   Router
	Searches Searches
}

// Crowds holds the shields that this gateway has issued or been told of.
type Crowds struct {
	Parts
	known   known.Gateways
	shields []*shield
	heat    heat
	// renewAt paces the shields that are no news.
	renewAt base.Time
}

// New returns a set of crowds with no shield.
func New(parts Parts) Crowds { return Crowds{Parts: parts, known: known.In(parts.Self, parts.Table)} }

// shield is one topic of one subject.
type shield struct {
	wire.Shield
	until base.Time
	// deputy: this gateway was a neighbor of the subject when this edition came.
	deputy bool
	// teller last sent it here. It stands in for a deputy if none is known.
	teller wire.Pointer
	// load counts the requests that came here under it.
	load base.Rate
	// toldAt is when it was last sent out from here, and swampedAt when it last came from a swamped deputy.
	toldAt, swampedAt base.Time

	gathering
	collection collection
}

func (s *shield) inForce(now base.Time) bool { return now < s.until }

// side is where a shield's gap lies.
func (s *shield) side() base.Side { return base.SideOf(s.Subject, s.Topic.From) }

func (s *shield) covers(q *wire.Query) bool {
	return s.Topic == q.Range || s.Gap && spans(s.Topic, q.Range)
}

func spans(outer, inner skipplus.Range) bool {
	return outer.From <= inner.From && inner.To <= outer.To
}

// shieldLike returns the shield of which m is an edition, or nil.
func (c *Crowds) shieldLike(m *wire.Shield) *shield {
	for _, s := range c.shields {
		if s.Subject == m.Subject && s.Gap == m.Gap && s.Home == m.Home && (s.Topic == m.Topic || s.Gap && s.side() == base.SideOf(m.Subject, m.Topic.From)) {
			return s
		}
	}
	return nil
}

// placeFor returns the shield of which m is an edition, or else a new one that is not in force. It is nil if there is no room.
func (c *Crowds) placeFor(m *wire.Shield) *shield {
	s := c.shieldLike(m)
	if s == nil && len(c.shields) < maxShields {
		s = &shield{Shield: *m, until: base.LongAgo, toldAt: base.LongAgo, swampedAt: base.LongAgo}
		s.polledAt, s.darkAt = base.LongAgo, base.LongAgo
		c.shields = append(c.shields, s)
	}
	return s
}

// Intercept keeps a query from a crowded hop, and reports whether it did.
func (c *Crowds) Intercept(q *wire.Query, hop skipplus.ID) bool {
	if q.Direct || q.Canvass || len(c.shields) == 0 {
		return false
	}
	now := c.Self.Now
	i := slices.IndexFunc(c.shields, func(s *shield) bool {
		return s.inForce(now) && s.covers(q) && s.Home == q.Collect && c.liesAhead(s, q, hop)
	})
	if i < 0 {
		return false
	}
	s := c.shields[i]
	if !q.Origin.IsValid() {
		return c.divert(s, q)
	}
	s.load.Add(now, float64(max(q.Weight, 1)))
	if s.deputy || c.Pacer.Budgets(&s.load) > gatherLoad || (now-s.swampedAt).Abs() < swampedFor {
		c.gather(s, q)
		return true
	}
	return c.divert(s, q)
}

// liesAhead reports whether a query that goes to this hop will come to a shield's subject.
func (c *Crowds) liesAhead(s *shield, q *wire.Query, hop skipplus.ID) bool {
	if s.Subject == hop || s.Subject == c.Self.ID {
		return s.Subject == hop
	}
	// A crowded subject is often shunned for a missed receipt, and its crowd must not then fall on the gateway behind it.
	n := c.Table.Neighbors.Find(s.Subject)
	living := n != nil && !n.Doubted() || n == nil && len(c.Table.Hints.WithID(s.Subject)) > 0
	return living && q.Way == wire.ByID && skipplus.Distance(s.Subject, q.Range.From) < skipplus.Distance(hop, q.Range.From)
}

// OnDiverted gathers a query that was sent here as to a deputy. It may not be routed on, as that could lead in a circle.
func (c *Crowds) OnDiverted(q *wire.Query) {
	subject := q.Shielded
	i := slices.IndexFunc(c.shields, func(s *shield) bool { return s.Subject == subject && s.covers(q) && s.Home == q.Collect })
	var s *shield
	if i >= 0 {
		s = c.shields[i]
	} else if s = c.placeFor(&wire.Shield{Subject: subject, Topic: q.Range, Home: q.Collect, PollMillis: uint16(c.Self.Round.Milliseconds())}); s == nil {
		c.Self.Counters.Shed++
		return
	}
	s.deputy = true
	s.load.Add(c.Self.Now, float64(max(q.Weight, 1)))
	c.gather(s, q)
}

// divert sends a query to a deputy, and reports whether it knows one.
func (c *Crowds) divert(s *shield, q *wire.Query) bool {
	if s.deputy || !s.inForce(c.Self.Now) {
		return false
	}
	var room [8]wire.Pointer
	deputies := room[:0]
	for n := range c.known.Holders(s.Subject) {
		if n.Address != q.Origin && !q.MayHavePassed(n.ID) {
			deputies = append(deputies, n.Pointer)
		}
	}
	if len(deputies) == 0 {
		if _, ok := c.known.Find(s.teller.ID); !ok || q.MayHavePassed(s.teller.ID) {
			return false
		}
		deputies = append(deputies, s.teller)
	}
	diverted := *q
	diverted.Diverted, diverted.Shielded = true, s.Subject // no receipt is asked for, as it would double a deputy's load
	c.Router.Forward(&diverted, deputies[c.Self.Random.IntN(len(deputies))])
	return true
}

// Advance polls for the gathered queries and drops old shields. It returns when it is next needed.
func (c *Crowds) Advance() base.Time {
	next, now := base.Never, c.Self.Now
	for _, s := range c.shields {
		if s.Subject == c.Self.ID {
			next = min(next, c.reviewOwn(s))
		}
		if s.dropOverdue(now, c.waitFor(s)); c.collects(s) {
			next = min(next, c.collect(s))
		}
		if !s.Home || s.Subject != c.Self.ID {
			next = min(next, c.poll(s))
		}
	}
	c.shields = slices.DeleteFunc(c.shields, func(s *shield) bool {
		// A withdrawn edition is kept for a moment, so that an older one cannot follow it.
		idle := s.until+shieldGap <= now && len(s.waiters) == 0 && (now-s.load.At).Abs() > c.keptIdle(s) && !s.dark(now)
		return idle || s.until > now+shieldLife
	})
	return min(next, c.advanceRenewals())
}

// Scramble sets all state to junk.
func (c *Crowds) Scramble(s base.Scrambler) {
	c.heat = heat{demand: s.Rate(), ranging: s.Rate(), searches: s.Rate(), lately: [16]uint64{s.Uint64()}, drainedAt: s.Time(), edition: uint8(s.Uint32())}
	c.heat.canvassed, c.renewAt = []question{{s.Uint64(), s.Pointer().ID, s.Time()}}, s.Time()
	for range 1 + s.IntN(3) {
		junk := &shield{until: s.Time(), deputy: s.Flag(), teller: s.Pointer(), load: s.Rate(), toldAt: s.Time(), swampedAt: s.Time()}
		junk.Shield = wire.Shield{
			Subject: s.Pointer().ID, Edition: uint8(s.Uint32()), Topic: s.Range(), Gap: s.Flag(), Swamped: s.Flag(), Home: s.Flag(),
			LifeMillis: uint16(s.Uint32()), PollMillis: uint16(s.Uint32()),
		}
		if c.tell(c.Table.Neighbors, &junk.Shield, s.Flag()); s.Flag() {
			junk.until = s.Now + shieldLife
		}
		query := wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Nonce: s.Uint64(), Range: s.Range()}
		junk.gathering = gathering{
			waiters: []waiter{{query: query, ticket: s.Uint64(), until: s.Time(), pollAt: s.Time(), told: s.Flag()}}, tickets: s.Uint64(),
			unreported: s.IntN(1 << 20), polledAt: s.Time(), darkAt: s.Time(), polls: []*poll{{nonce: s.Uint64(), want: s.Range(), ticket: s.Uint64(), askedAt: s.Time(), hearsay: s.Flag()}},
			lease: lease{s.Range(), s.Time(), []wire.Pointer{s.Pointer()}}, wanted: new(s.Pointer().ID),
		}
		junk.polls[0].proof.Add(&wire.Report{Run: []wire.Pointer{s.Pointer()}, Left: s.Bound(), Right: s.Bound()})
		junk.collection = collection{startedAt: [maxCollecting]base.Time{s.Time(), s.Time()}, ticket: s.Uint64(), clues: []skipplus.ID{s.Pointer().ID}}
		c.shields = append(slices.DeleteFunc(c.shields, func(old *shield) bool { return old.Subject == junk.Subject }), junk)
	}
}
