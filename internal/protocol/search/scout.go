package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// scoutTries is how many tries of a member a scout waits for.
const scoutTries = 2

// scout calls the members, and reports once those that it may reach have had their tries.
func (f ferry) scout(s *search) base.Time {
	now, next, longest := f.Self.Now, base.Never, acrossRest+f.waits.callTakes(s)
	if s.waiters[0].since > s.roundAt {
		s.roundAt = now
	}
	if missed := s.waiters[0].missed; s.want.Contains(missed) && !s.full() {
		e := s.enter(missed)
		e.opens = !e.heard(s.began)
	}
	for i, members := 0, s.within(s.want); i < len(members); i++ {
		e := &members[i]
		if e.aliveAt >= s.roundAt || !e.likely() && !e.opens || f.Port.Relays(e.Address) {
			continue
		}
		if e.due(now) && (e.tries < scoutTries || now >= e.dueAt+acrossEvery) {
			f.call(s, e)
		}
		awaited := e.aliveAt >= s.began || now < s.began+longest // any other lies across, and would hold up each round
		if awaited && e.tries <= scoutTries && !e.due(now) {
			next = min(next, e.dueAt, s.roundAt+longest)
		}
	}
	if next != base.Never && now < next {
		return next
	}
	f.passOn(s, s.words(s.living(s.want, s.limit, s.roundAt)), s.roundAt)
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool { return w.since <= s.roundAt })
	return now
}

func (f ferry) call(s *search, e *entry) {
	q := f.query(s, wire.Call, wire.ByKin)
	q.Subject, q.Copy, q.Twice = e.ID, e.tries, e.tries > 0 && e.aliveAt >= s.began
	q.Leg = wire.Scout // it and its answer go ahead of the queries that fill a blocked district
	if e.opens {
		q.Purpose = wire.Open
	}
	if e.likely() {
		f.Call(q, e.Pointer, false)
		f.waits.tried(&e.ask, f.waits.callTakes(s))
	} else {
		f.Launch(q)
		f.waits.tried(&e.ask, f.waits.routeTakes(s))
	}
}
