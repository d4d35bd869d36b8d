package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// scoutTries is how many tries of a member a scout waits for.
const scoutTries = 2

// ferry brings the words of a range's members across a block, for all who wait, in one datagram each way.
// A way asks the other ways, each of those a scout on its side, and that one the members. None of them denies anybody.
type ferry struct{ *asker }

// carry sends what is due, and returns when it is next needed.
func (f ferry) carry(s *search) base.Time {
	if s.leg == wire.Scout {
		return f.scout(s)
	}
	rest, last := acrossRest, s.roundAt
	if s.leg == wire.FarWay {
		rest /= 2 // the near one has set the pace
	}
	next := f.nextRound(s, rest)
	if s.roundAt == last && !s.holes.due(f.Self.Now) {
		return min(next, s.holes.dueAt)
	}
	q := f.query(s, wire.List, wire.Help)
	q.Subject, q.Limit, q.Leg = s.waiters[f.Self.Random.IntN(len(s.waiters))].missed, maxCollected, wire.FarWay
	failing := s.holes.tries > 0 && f.Self.Now-s.holes.askedAt >= slowRetry
	if s.leg == wire.FarWay || !f.toOtherWays(q) || failing {
		if n := f.chooseScout(s, q.Subject, failing); n != nil {
			q.Leg = wire.Scout
			f.Forward(q, n.Pointer)
		}
	}
	f.waits.tried(&s.holes, slowRetry)
	return min(next, s.holes.dueAt)
}

func (f ferry) toOtherWays(q *wire.Query) bool {
	ways := f.Tenure.Vetoes.Ways()
	for _, way := range ways {
		f.Forward(q, way)
	}
	return len(ways) > 0
}

// chooseScout returns a neighbor that answers directly, or nil. Blocks follow districts, so the nearest to a member is likeliest to reach it.
func (f ferry) chooseScout(s *search, member skipplus.ID, failing bool) (scout *overlay.Neighbor) {
	count := 0
	for _, n := range f.Table.Neighbors {
		if n.Suspect(f.Self.Now) || f.Port.Relays(n.Address) || s.isFor(n.Pointer) {
			continue
		}
		if count++; scout == nil || failing && f.Self.Random.IntN(count) == 0 || !failing && skipplus.Distance(n.ID, member) < skipplus.Distance(scout.ID, member) {
			scout = n
		}
	}
	return scout
}

// passOn gives a report of the next leg to all whom it is new enough for. They stay a moment, for its other parts.
func (f ferry) passOn(s *search, m *wire.Report, at base.Time) {
	s.holes.askedAt = f.Self.Now
	for i := range s.waiters {
		if w := &s.waiters[i]; w.since <= at {
			w.deadline = min(w.deadline, f.Self.Now+f.Self.Round)
			f.Replier.Reply(&wire.Report{Finding: wire.Collecting, Ferried: true, Range: s.want, Living: m.Living, Details: m.Details, Twin: m.Twin}, w.asker)
		}
	}
}

// scout calls the members, and reports once those that it may reach have had their tries.
func (f ferry) scout(s *search) base.Time {
	now, next := f.Self.Now, base.Never
	if s.waiters[0].since > s.roundAt {
		s.roundAt = now
	}
	if missed := s.waiters[0].missed; s.want.Contains(missed) && !s.full() {
		e := s.enter(missed)
		e.opens = e.aliveAt < s.began
	}
	for i, members := 0, s.within(s.want); i < len(members); i++ {
		e := &members[i]
		if e.aliveAt >= s.roundAt || !e.likely() && !e.opens || f.Port.Relays(e.Address) {
			continue
		}
		if e.due(now) && (e.tries < scoutTries || now >= e.dueAt+acrossEvery) {
			f.call(s, e)
		}
		if e.tries <= scoutTries && !e.due(now) {
			next = min(next, e.dueAt, s.roundAt+acrossRest+f.waits.callTakes(s))
		}
	}
	if next != base.Never && now < next {
		return next
	}
	f.report(s)
	return now
}

func (f ferry) call(s *search, e *entry) {
	q := f.query(s, wire.Call, wire.ByKin)
	if q.Subject, q.Copy, q.Twice = e.ID, e.tries, e.tries > 0 && e.aliveAt >= s.began; e.opens {
		q.Purpose = wire.Open
	}
	if e.likely() {
		f.Call(q, e.Pointer, false)
		f.waits.tried(&e.ask, f.waits.callTakes(s))
	} else {
		q.Leg = wire.Scout
		f.Launch(q)
		f.waits.tried(&e.ask, f.waits.routeTakes(s))
	}
}

func (f ferry) report(s *search) {
	m := wire.Report{}
	for words := s.words(s.living(s.want, s.limit, s.roundAt)); ; {
		words = m.Fill(words, route.ListBytes*7/8)
		if f.passOn(s, &m, s.roundAt); len(words) == 0 {
			break
		}
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool { return w.since <= s.roundAt })
}

// hearFerried takes in the words that have come across.
func (s *search) hearFerried(m *wire.Report, at base.Time) {
	s.ferriedAt = max(s.ferriedAt, at)
	for i, gateway := range m.Living {
		if place, known := s.search(gateway.ID); s.want.Contains(gateway.ID) && (!known || s.entries[place].aliveAt < min(at, s.roundAt)) {
			if e := s.lives(m.Word(i), at); e != nil {
				e.ferried = true
			}
		}
	}
}
