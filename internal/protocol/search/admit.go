package search

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Up to lavishLoad of the budget, requests are sent twice and with receipts.
	lavishLoad = 0.15
	// Copies and receipts take the budgets of others too, so they end at lavishRate requests a second, whatever this one is.
	lavishRate = 600
	// A busy client stays so through a lull of busyLasts.
	busyLasts = 2 * time.Second
	// The lobby is looked at looksPerRound times a round.
	looksPerRound = 4
)

// Lookup starts a lookup. The answer may be given before it returns.
func (ss *Searches) Lookup(request LookupRequest) {
	ss.admit(topic{purpose: wire.Locate, want: skipplus.Only(request.ID), limit: 1, trace: request.Trace}, request.Tag, request.Timeout)
}

// Range starts a range request. The answer may be given before it returns.
func (ss *Searches) Range(request RangeRequest) {
	t := topic{purpose: wire.List, want: request.Range, limit: ss.asker.delegator.pageLimit(request.Limit)}
	// A collector's details come in a burst, most of which a narrow link would drop.
	t.flanked, t.detailed, t.streamed = request.Flanks, request.Detailed && !ss.Pacer.Slowed(), request.Streamed
	ss.admit(t, request.Tag, request.Timeout)
}

// admit begins a request, or has it wait in the lobby. Work that is under way comes first.
func (ss *Searches) admit(t topic, tag uint64, timeout base.Time) {
	now, l := ss.Self.Now, &ss.lobby
	ss.requests.Add(now, 1)
	l.pay(ss.asker.behind())
	t.class = ss.classOf(t, tag)
	s, w := &search{topic: t}, waiter{since: now, deadline: now + min(timeout, MaxTimeout), tag: tag, shortBefore: ss.shortage.total}
	s.shared = s.purpose == wire.Locate && !s.trace && (ss.Center() || !ss.goesAlone(t))
	switch {
	case ss.stopped:
		ss.server.deliver(Answer{Tag: tag, Reason: ReasonStopping})
	case ss.table.Len()+ss.table.riders+l.guests.waiters >= perDatagram*ss.Self.Budget:
		ss.refuse(w, ReasonBusy)
	case s.shared && ss.ride(t, w):
	case l.admits(t.class, timeout < slowRetry):
		s.waiters = []waiter{w}
		ss.begin(s)
	case timeout <= ss.Self.Round/looksPerRound:
		ss.refuse(w, ReasonOverloaded)
	default:
		l.guests.hold(s, w)
	}
}

func (ss *Searches) classOf(t topic, tag uint64) class {
	switch {
	case OwnerOf(tag) == ByWatch:
		return watches
	case t.purpose != wire.List:
		return lookups
	case ss.asker.lastExpiry(t.want) != nil:
		return holes
	}
	return ranges
}

func (ss *Searches) refuse(w waiter, reason Reason) {
	ss.Self.Counters.Shed++
	ss.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
	ss.server.deliver(Answer{Tag: w.tag, Reason: reason})
}

// letIn begins the requests that there is room for, and refuses those that could no longer end in time. It returns when it is next needed.
func (ss *Searches) letIn() base.Time {
	now, l, rest := ss.Self.Now, &ss.lobby, ss.Self.Round/looksPerRound
	if l.guests.waiters == 0 {
		return base.Never
	}
	if now >= l.lookAt || l.lookAt > now+rest {
		l.lookAt = now + rest
		needs := ss.ReplyTakes()
		l.guests.dismiss(func(w waiter) bool {
			late := w.deadline-now <= max(min(needs, (w.deadline-w.since)/2), rest)
			if late {
				ss.refuse(w, ReasonOverloaded)
			}
			return late
		})
	}
	l.pay(ss.asker.behind())
	for in := range classes {
		for l.guests.any(in) && l.open(in) && !l.gathers(in) {
			if ss.begin(l.guests.next(in, now)); in == ranges {
				l.rangesLeftAt = now
			}
		}
	}
	return l.lookAt
}

// begin starts the search for some requests.
func (ss *Searches) begin(s *search) {
	now, link := ss.Self.Now, ss.Pacer
	// On a local network a retry costs a busy client less than copies and receipts do.
	if ss.requests.Level > 2 {
		ss.busyAt = now
	}
	local := link.Local() && ss.busyAt != 0 && (now-ss.busyAt).Abs() < busyLasts
	light := (ss.requests.Share(now, link.Takes(1)) <= lavishLoad || ss.requests.Level < 2) && ss.requests.Share(now, time.Second) < lavishRate
	s.lavish = light && !local && link.Afford(2)
	if s.flanked {
		s.flanksBy = now + 2*ss.waits.routeTakes(s)
	}
	ss.table.riders += len(s.waiters) - 1
	s.wholesale = ss.lobby.wholesale(s.class) && len(s.waiters) == 1
	ss.start(s)
	ss.lobby.charge(s)
	ss.step(s)
}

// goesAlone reports whether a lookup is better off beside the search for the same id than in it. Sharing costs a wait for the next round.
// That pays once the search is overdue, and waits for a verdict or has a link too weak for each lookup's own copies and retries.
func (ss *Searches) goesAlone(t topic) bool {
	s := ss.table.byTopic[t]
	if s == nil || len(s.waiters) == 0 {
		return ss.Pacer.AmongChannels()
	}
	overdue := ss.Self.Now-s.waiters[0].since >= ridersAfter
	weak := ss.Pacer.Lossy() || ss.Pacer.Slowed()
	return !overdue || !weak && !s.enter(t.want.From).onTrial || ss.Pacer.AmongChannels()
}

// ride adds a lookup to a shared search for the same id, and reports whether there is one.
// It waits for the next round, whose word serves all who came before it was asked for.
func (ss *Searches) ride(t topic, w waiter) bool {
	s := ss.table.byTopic[t]
	if s == nil || w.since-s.began > longestLife {
		return false
	}
	s.waiters, s.until = append(s.waiters, w), max(s.until, w.deadline)
	ss.table.riders++
	s.traceBegan(ss.Self, w)
	ss.wake(s, w.since)
	return true
}
