package crowd

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A search takes about collectCost datagrams. While some are under way, a home begins others at collectLoad of its
	// budget, which is twice a second: a waiter has no time to spare for one that is stuck.
	collectCost, collectLoad = 64, 0.4
	maxCollecting            = 12
	// homeTakes is how long the crowd for an absent id is asked to wait.
	homeTakes = time.Second
	// collectFor is how long each is given, and cluesKept how long what it learned is kept for the next.
	collectFor = 3 * base.MinSilence
	cluesKept  = 5 * time.Second
)

// Searches runs a whole search for other gateways.
type Searches interface {
	Collect(want skipplus.Range, limit int, clues []skipplus.ID, timeout base.Time, done func(p *proof.Proof, silent []wire.Pointer)) bool
}

// collection is what the home of a damaged range does for its crowd. Unlike a poll, each search mends its holes and canvasses the dead.
type collection struct {
	// startedAt is when each search under way began, or zero for a free place.
	startedAt [maxCollecting]base.Time
	// ticket is that of the last waiter whom they can serve.
	ticket uint64
	// clues are the ids that the last search had to ask about.
	clues []skipplus.ID
}

// Collect takes a query for a range whose home this gateway is.
func (c *Crowds) Collect(q *wire.Query) {
	c.Count(q)
	if s := c.ownShield(q); s != nil && q.Origin.IsValid() {
		s.load.Add(c.Self.Now, 0)
		c.gather(s, q)
	}
}

// collects reports whether this gateway searches a shield's topic for its crowd: a range whose home it is, or an id whose flanks give no lease.
func (c *Crowds) collects(s *shield) bool {
	return s.Subject == c.Self.ID && (s.Home || !s.Gap && s.Topic.From == s.Topic.To && len(s.waiters) > 0 && s.waiters[0].query.Lookup)
}

// keptIdle is how long a shield that is not in force outlasts its last query.
func (c *Crowds) keptIdle(s *shield) base.Time {
	if s.Home && s.Subject == c.Self.ID {
		return cluesKept
	}
	if s.lease.holds(c.Self.Now) || len(s.polls) > 0 {
		return leaseLife
	}
	return c.Self.Round
}

// collect starts a search for the waiters that none under way can serve, and returns when it is next needed.
func (c *Crowds) collect(s *shield) base.Time {
	now, k := c.Self.Now, &s.collection
	if len(s.waiters) == 0 {
		s.waiters = nil
		return base.Never
	}
	place, latest := -1, base.LongAgo
	for i, at := range k.startedAt {
		if at == 0 || (now-at).Abs() > collectFor {
			place = i
		} else {
			latest = max(latest, at)
		}
	}
	if place < 0 || now < latest+c.Pacer.Interval(collectCost, collectLoad) || k.ticket == s.tickets && latest > base.LongAgo {
		return now + c.Self.Round
	}
	p := &poll{want: s.Topic, ticket: s.tickets}
	if !s.Home {
		k.clues = append(k.clues[:min(len(k.clues), pollQuota)], s.Topic.From) // it may have witnesses after all
	}
	began := c.Searches.Collect(p.want, pollQuota, k.clues, collectFor, func(found *proof.Proof, silent []wire.Pointer) {
		if k.startedAt[place] = 0; found != nil {
			k.clues, p.proof = unliving(found, p.want), *found
			c.serve(s, p, wire.Report{Silent: silent})
		}
	})
	if began {
		k.startedAt[place], k.ticket = now|1, s.tickets
	}
	return now + c.Self.Round
}

func unliving(p *proof.Proof, want skipplus.Range) (ids []skipplus.ID) {
	for _, heard := range p.Around(want) {
		if heard.Fate != wire.Alive {
			ids = append(ids, heard.ID)
		}
	}
	return ids
}
