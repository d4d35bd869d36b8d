package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// On a slow path, beatsPerCall tries are under way at once. They end after mostBeats more have had no answer.
	beatsPerCall, mostBeats = 3, 4
	// A standing call is renewed after renewAfter, which leaves time to lose one.
	renewAfter = route.StandsFor * 3 / 8
)

// askOnBeat asks whoever has lately answered for a member again, without waiting for the last try, and reports whether it has.
// On a slow path, tries in turn and by way of kin would outlast the waiters, and each loss would add keepers that call the member too.
func (a *asker) askOnBeat(s *search, e *entry, q *wire.Query) bool {
	if s.role == origin || s.purpose != wire.List || s.roundTrip < base.SlowRoundTrip || e.ferried || a.Pacer.Slowed() {
		return false
	}
	now, takes := a.Self.Now, a.waits.callTakes(s)
	beat := max(s.memberRest, takes/beatsPerCall)
	switch {
	case !e.heard(now - takes - mostBeats*beat):
		return false
	case e.aliveAt > e.absentAt:
		a.Call(a.standing(s, e, q), e.Pointer, false)
	case e.denier.Address.IsValid() && !e.likely():
		q.Way, q.Doubt = wire.Last, true
		a.Forward(q, e.denier)
	default:
		return false
	}
	e.ask = ask{tries: 1, askedAt: now, dueAt: now + beat + a.Pacer.Backlog()}
	return true
}

// standing returns a call that asks a gateway on a weak link to repeat its word, if several others wait for that.
// The repeats of a whole feeder would flood a slow link.
func (p parts) standing(s *search, e *entry, q *wire.Query) *wire.Query {
	if s.role == origin || len(s.waiters) < 2 || q.Purpose > wire.Call || s.purpose == wire.List && p.Pacer.Slowed() {
		return q
	}
	call := *q
	call.Standing, e.stoodAt = true, p.Self.Now
	return &call
}

// expectRepeat puts off the next call while a gateway repeats its word. One repeat may be lost.
func (e *entry) expectRepeat(m *wire.Report, now base.Time) {
	if m.Repeated {
		e.calledUntil = min(now+min(m.Due.Duration(), slowRetry)*5/2, e.stoodAt+renewAfter)
	}
}

// strays reports whether a repeated word has come from its speaker, but not from the address that it claims.
func strays(from wire.Pointer, m *wire.Report) bool {
	return m.Repeated && from.ID == m.Living[0].ID && from != m.Living[0]
}
