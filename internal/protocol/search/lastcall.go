package search

import (
	"maps"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A search calls the first mostLastCalls of its silent. Any that answers names those around it.
	mostLastCalls = 8
	// unreliableTries are made where the link may drop half of them.
	unreliableTries = 8
	// maxUnanswered caps the calls that are remembered.
	maxUnanswered = 4096
)

// lastCalls are an origin's own tries of the gateways that others miss. It may be the only one that a block has left them, and know none of them.
// Each is kept until it is answered or a client's next attempt has had the use of it.
type lastCalls map[skipplus.ID]lastCall

type lastCall struct {
	endsAt base.Time
	tries  uint8
	// vain: no more tries are needed.
	vain bool
}

// callSilent calls a search's silent gateways at their last addresses, and returns until when none may be denied.
// The addresses come with the first word of a trial, so that wait is over before the verdict.
func (a *asker) callSilent(s *search) base.Time {
	now, until := a.Self.Now, base.LongAgo
	if s.role != origin || len(s.word.Silent) == 0 || len(s.waiters) == 0 {
		return until
	}
	takes, silent := a.waits.callTakes(s)+a.Pacer.Backlog(), s.unheard(s.waiters[0].since)
	for i, gateway := range silent[:min(len(silent), mostLastCalls)] {
		if gateway.ID == a.Self.ID || !base.Usable(gateway.Address) || a.Roster.Lacks(gateway.ID) {
			continue
		}
		endsAt, fresh := a.beginCall(gateway.ID, takes)
		if fresh || now < endsAt && i >= s.opinion.called {
			q := a.query(s, min(s.purpose, wire.Call), wire.ByKin)
			q.Subject, q.Twice = gateway.ID, len(silent) <= fewMembers
			a.Call(q, gateway, true)
		}
		until = max(until, endsAt)
	}
	s.opinion.called = len(silent)
	return until
}

// beginCall returns when the wait for a gateway ends, and whether it has only now begun. A full link may have dropped the answer, so that call is made again.
func (a *asker) beginCall(id skipplus.ID, takes base.Time) (endsAt base.Time, fresh bool) {
	now := a.Self.Now
	call, made := a.lastCalls[id]
	call.vain = call.vain || call.endsAt <= now && (call.tries >= unreliableTries || !a.Tenure.Vetoes.Unreliable())
	if !made || (call.endsAt-now).Abs() > takes+retryWithin {
		call = lastCall{endsAt: now}
	}
	if fresh = call.endsAt <= now && !call.vain; fresh {
		call.endsAt, call.tries = now+takes, call.tries+1
	}
	if !made && len(a.lastCalls) >= maxUnanswered {
		maps.DeleteFunc(a.lastCalls, func(_ skipplus.ID, old lastCall) bool { return old.endsAt < now || old.endsAt > call.endsAt })
	}
	if a.lastCalls == nil || len(a.lastCalls) >= maxUnanswered && !made {
		a.lastCalls = lastCalls{}
	}
	a.lastCalls[id] = call
	return call.endsAt, fresh
}

// unheard returns the last addresses of the gateways that have not spoken since a time, in the order in which they came.
func (s *search) unheard(since base.Time) (silent []wire.Pointer) {
	for _, gateway := range s.word.Silent {
		if i, known := s.search(gateway.ID); !known || s.entries[i].aliveAt < since {
			silent = append(silent, gateway)
		}
	}
	return silent
}

// silentFor returns as many of those as a report to a waiter has room for.
func (s *search) silentFor(w waiter) []wire.Pointer {
	return wire.Fitting(s.unheard(w.since), route.ListBytes/8)
}
