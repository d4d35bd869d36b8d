package search

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/route"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// slowRetry is the time between tries once a few have failed, on any but a slow path.
	slowRetry = time.Second
	// A keeper promises word within viewTakes if only a view vetoes, laggedVerdictTakes if its suspect is short of CPU, and else at most longestPromise.
	viewTakes, laggedVerdictTakes, longestPromise = slowRetry / 4, 4 * slowRetry, 2 * slowRetry
	// A lookup takes riders while it has kept one waiting for ridersAfter, and asks for those that are new every ridersBeat.
	ridersAfter, ridersBeat = slowRetry / 2, 2 * slowRetry / 5
	// longestRest leaves a waiter several calls.
	longestRest = 3 * slowRetry / 2
	// jammedRest lets a full queue drain, in which a call would only wait.
	jammedRest = 3 * slowRetry
)

// ask is the one schedule on which anything is asked for again. Its zero value is due at once.
type ask struct {
	tries uint8
	// askedAt is when the first of these tries was sent.
	askedAt, dueAt base.Time
}

func (a *ask) due(now base.Time) bool { return a.tries == 0 || a.dueAt <= now }

// waits are the times that a search gives others to answer. They tune speed and traffic, and no answer rests on them.
type waits struct{ *route.Router }

// tried notes a try whose answer should take a given time. The first few follow each other
// closely, unless the link is so full that they may be what holds the answer up.
func (w waits) tried(a *ask, takes base.Time) {
	if takes = min(takes.Abs(), pacer.MaxRoundTrip); a.tries == 0 {
		a.askedAt = w.Self.Now
	}
	if a.tries >= base.BriefTries || w.Pacer.State() >= pacer.Full || w.Self.Lagging() {
		takes = max(takes, w.Self.Jitter(min(takes*base.Time(max(a.tries, 2))*2/3, slowRetry)), 2*base.Time(a.tries)*w.Self.SteadyLag())
	}
	if w.Pacer.Gauge().AmongJams() && !w.Detector.Ways().Few() {
		takes = max(takes, w.Self.Jitter(slowRetry*base.Time(min(a.tries+1, base.BriefTries)))) // only the askers can relieve a jam, if they are many
	}
	a.tries, a.dueAt = a.tries%math.MaxInt8+1, w.Self.Now+takes+w.Pacer.Backlog()
}

// callTakes is how long nearly all calls take to be answered, and routeTakes a query that goes through the overlay.
func (w waits) callTakes(s *search) base.Time {
	return max(w.ReplyTakes(), s.roundTrip*5/4)
}

func (w waits) routeTakes(s *search) base.Time {
	return w.callTakes(s) + min(5*w.Pacer.RoundTrip()/4, slowRetry)
}

// rest is the least time between a keeper's calls. It is about what their subject needs to answer each neighbor once,
// so the load on its link grows neither with the crowd nor with retries.
func (w waits) rest(id skipplus.ID) base.Time {
	switch n := w.Table.Neighbors.Find(id); {
	case n == nil:
	case w.Tenure.Vetoes.Burdens(n.Address):
		return acrossEvery // the ferry asks once for all keepers
	case w.Port.Relays(n.Address):
		return max(w.Table.Rest(id), acrossRest) // one relay may carry the calls of all keepers
	case n.Cost() > base.UsualCost && w.Table.Shielded(id):
		return max(w.Table.Rest(id), min(n.Cost()-n.RoundTrip(), longestRest))
	}
	return w.Table.Rest(id)
}

// beforeRecall is the least time before a keeper repeats a call that has had no answer. One that has been answered has left the queue.
func (w waits) beforeRecall(id skipplus.ID) base.Time {
	if w.jammed(id) && w.Table.Shielded(id) {
		return max(w.Table.Rest(id), jammedRest)
	}
	return w.rest(id)
}

// betweenRounds is the least time from one round of calls to the next. The calls take a third of the link,
// or up to two thirds if a waiter would otherwise run out of time, as it then would at each attempt.
func (w waits) betweenRounds(s *search) base.Time {
	if s.dark && w.Pacer.AmongChannels() {
		if slices.ContainsFunc(s.within(s.want), func(e entry) bool { return e.tries >= base.BriefTries && w.Self.Now-e.askedAt > jammedRest }) {
			return 2 * jammedRest // no round can end before the verdicts, which its calls would hold up
		}
		if slices.ContainsFunc(s.entries, func(e entry) bool { return e.absentAt > e.aliveAt }) {
			return longestRest
		}
	}
	calls := w.Pacer.Takes(len(s.entries))
	rest := 3 * calls
	if i := slices.IndexFunc(s.waiters, func(next waiter) bool { return next.since > s.roundAt }); i >= 0 {
		rest = min(rest, s.waiters[i].deadline-calls-base.BriefTries*w.callTakes(s)-s.roundAt)
	}
	return max(rest, 3*calls/2, w.callTakes(s)/2, s.memberRest)
}

// helperTakes is how long a neighbor has the work to itself. It may be busy for others, and a link that is only long can do the work too.
func (w waits) helperTakes() base.Time { return slowRetry + 3*w.Pacer.RoundTrip() }

// collectorTurn is how long one delegate is asked. It may be cut off from the range, so a longer wait turns to another.
func (w waits) collectorTurn() base.Time { return 5*slowRetry + 4*w.Pacer.RoundTrip() }

// handOverTakes is how long a delegate gets before it is first asked again, and handOverRest once it has said that it is at work.
func (w waits) handOverTakes(s *search) base.Time { return slowRetry/2 + w.routeTakes(s) }
func (w waits) handOverRest(s *search) base.Time  { return slowRetry + w.routeTakes(s) }

// jammed reports whether a neighbor has said that its link stays full, however little it sends.
func (w waits) jammed(id skipplus.ID) (jammed bool) {
	if n := w.Table.Neighbors.Find(id); n != nil {
		_, jammed = n.Jam()
	}
	return jammed
}
