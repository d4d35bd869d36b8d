package search

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// slowRetry is the time between tries once a few have failed, on any but a slow path.
const slowRetry = time.Second

// ask is the one schedule on which anything is asked for again. Its zero value is due at once.
type ask struct {
	tries uint8
	// askedAt is when the first of these tries was sent.
	askedAt, dueAt base.Time
}

func (a *ask) due(now base.Time) bool { return a.tries == 0 || a.dueAt <= now }

// tried notes a try whose answer should take a given time. The first few follow each other
// closely, unless the link is so full that they may be what holds the answer up.
func (ss *Searches) tried(a *ask, takes base.Time) {
	if takes = min(takes.Abs(), pacer.MaxRoundTrip); a.tries == 0 {
		a.askedAt = ss.Self.Now
	}
	if a.tries >= base.BriefTries || ss.Pacer.State() >= pacer.Full || ss.Self.Lagging() {
		takes = max(takes, ss.Self.Jitter(min(takes*base.Time(max(a.tries, 2))*2/3, slowRetry)), 2*base.Time(a.tries)*ss.Self.SteadyLag())
	}
	a.tries, a.dueAt = a.tries%math.MaxInt8+1, ss.Self.Now+takes+ss.Pacer.Backlog()
}

// callTakes is how long nearly all calls take to be answered, and routeTakes a query that goes through the overlay.
func (ss *Searches) callTakes(s *search) base.Time {
	return max(ss.Pacer.Timeout(0), s.roundTrip*5/4)
}

func (ss *Searches) routeTakes(s *search) base.Time {
	return ss.callTakes(s) + min(3*ss.Pacer.RoundTrip()/2, slowRetry)
}

// query returns a query of a search, dated now.
func (ss *Searches) query(s *search, purpose wire.Purpose, way wire.Way) *wire.Query {
	now := ss.Self.Now
	return &wire.Query{
		Ticket: wire.Ticket{Search: s.number, Stamp: uint32((now - s.began) / time.Microsecond)}, Purpose: purpose, Way: way,
		Subject: s.want.From, Range: s.want, Left: wire.SpanOf(s.waiters[len(s.waiters)-1].deadline - now), Careful: s.lavish, Trace: s.trace,
	}
}

// pursue sends the queries that are due, as far as there is room, and returns when it is next needed.
func (ss *Searches) pursue(s *search) base.Time {
	now := ss.Self.Now
	if len(ss.Table.Neighbors) == 0 && s.want.From != ss.Self.ID {
		return now + ss.Self.Round
	}
	next := ss.handOver(s)
	if s.handedOver {
		return next
	}
	next = min(next, ss.nextRound(s, max(ss.callTakes(s)/2, ss.Pacer.Takes(3*len(s.entries)))))
	since := s.roundAt
	// A search may always send a little, or others' queries could shut it out.
	room, end, waiting := max(ss.Pacer.Room()-ss.Pacer.Waiting(pacer.Queries), 1), s.want.To, false
	count := 0
	for e, settled := range s.page(s.want, s.limit, since, true) {
		if count++; count == s.limit {
			end = e.ID
		}
		switch {
		case settled:
			continue
		case !e.likely() && !e.opens && now < s.rosterAt:
			next = min(next, s.rosterAt)
		case !e.due(now):
			next = min(next, e.dueAt)
		case room <= 0:
			next = min(next, now+max(ss.Pacer.Takes(base.MinBudget), ss.Pacer.Backlog()))
		default:
			room -= ss.askAbout(s, e)
			next = min(next, e.dueAt)
		}
		waiting = waiting || e.tries <= 1 && (e.likely() || now < s.rosterAt)
	}
	if s.purpose == wire.List && !waiting {
		next = min(next, ss.askAboutHoles(s, end, since))
	}
	return next
}

// nextRound begins a round for the waiters that came after the last one began, unless that was less than a rest ago.
// It returns when the next is due.
func (ss *Searches) nextRound(s *search, rest base.Time) base.Time {
	switch {
	case s.waiters[len(s.waiters)-1].since <= s.roundAt:
	case ss.Self.Now < s.roundAt+rest:
		return s.roundAt + rest
	default:
		s.roundAt, s.weight = ss.Self.Now, s.arrivals
		s.arrivals = 0
	}
	return base.Never
}

// askAbout makes one try for a gateway's word or denial, and returns how many datagrams that takes.
// One whose address is known is called. Its kin are asked if it is not, or if a call has gone unanswered.
func (ss *Searches) askAbout(s *search, e *entry) (datagrams int) {
	purpose, takes := min(s.purpose, wire.Call), ss.routeTakes(s)
	if e.opens {
		purpose = wire.Open
	}
	q := ss.query(s, purpose, wire.ByKin)
	q.Subject, q.Copy = e.ID, e.tries
	called := e.likely()
	if called && (e.tries < base.BriefTries || e.tries%2 == 0) {
		q.Twice = e.tries == 1 && !s.dark
		ss.Forward(q, e.Pointer)
		// Nearly always a datagram was lost, unless the dead are known to be near.
		if datagrams++; e.tries == 0 || e.tries == 1 && !s.dark {
			ss.tried(&e.ask, ss.callTakes(s))
			return datagrams
		}
	}
	// A member that is looked up only because the roster names it is likely dead.
	q.Doubt, q.Twice = e.tries > 0 || purpose == wire.Call, false
	switch {
	case e.denier.Address.IsValid():
		q.Way = wire.Last
		ss.Forward(q, e.denier)
		e.denier = wire.Pointer{} // until it has answered again
	case q.Doubt:
		q.Copy++ // the first way leads past the subject's own area, which is likely in trouble too
		ss.Launch(q)
		ss.Self.Counters.Hedged += uint64(min(e.tries, 1))
	default:
		ss.Launch(q)
		if q.Copy++; s.lavish && purpose == wire.Locate {
			ss.Launch(q)
		}
	}
	datagrams++
	ss.tried(&e.ask, takes)
	return datagrams
}
