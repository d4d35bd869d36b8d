package search

import (
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A range waits for the last of its dead. Of twenty lookups one is mostly lost, so each must be quick to make up for that.

// askInDoubt asks the kin of a gateway that is likely dead, and returns how many datagrams that takes.
// Near the dead a hop may be one too, so a range sends two copies until a keeper has the query. One that may only be late is spared a second accuser.
func (a *asker) askInDoubt(s *search, e *entry, q *wire.Query) (datagrams int) {
	q.Copy++ // the first way leads past the subject's own area, which is likely in trouble too
	a.Launch(q)
	a.Self.Counters.Hedged += uint64(min(e.tries, 1))
	if s.purpose != wire.List || e.likely() || e.onTrial || !a.Pacer.Afford(2) {
		return 1
	}
	q.Copy += known.MaxKin/2 - 1 // its first hop is none of those of the next few tries
	a.Launch(q)
	return 2
}

// askDenier asks the gateway that last denied another, and returns how many datagrams that takes.
// That is a call, and is overdue as soon. The second also goes to the kin, and the rest only there.
func (a *asker) askDenier(s *search, e *entry, q *wire.Query) (datagrams int) {
	again := e.tries > 0
	q.Way = wire.Last
	a.Forward(q, e.denier)
	a.waits.tried(&e.ask, a.waits.callTakes(s))
	if !again {
		return 1
	}
	q.Way, e.denier = wire.ByKin, wire.Pointer{} // until it has answered again
	a.Launch(q)
	return 2
}

// outlastPromise has a delegate's query kept until it would ask again. Its present waiters may leave sooner, and others come.
func (s *search) outlastPromise(q *wire.Query) {
	if s.role != origin {
		q.Left = max(q.Left, wire.SpanOf(longestPromise))
	}
}
