// Package leafsearch answers the requests that may concern leaves. It asks the hosts about each leaf that is listed,
// applies the rule for not-found to their words, and merges that with the answer of the search among members.
package leafsearch

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// perDatagram caps the open requests by the budget, and questionsPerDatagram the leaves that they ask about.
const perDatagram, questionsPerDatagram = 32, 1024

// Parts are the layers below.
type Parts struct {
	Self    *base.Self
	Pacer   *pacer.Pacer
	List    *leaflist.List
	Members *search.Searches
	// Send queues a message for a host, which may be this very gateway. It reports false if there was no room.
	Send func(to wire.Pointer, message wire.Message) bool
	// Deliver ends a request, or passes on a part of a stream.
	Deliver func(search.Answer)
}

// Searches are the open requests of one gateway.
type Searches struct {
	Parts
	requests requests
	hosts    silences
}

// requests are by number, and in the order in which they are next needed.
type requests struct {
	byNumber map[uint32]*request
	// due has each request at its dueAt, and may have it at other times too.
	due       agenda.Queue[*request]
	serial    uint64
	questions int
}

// New returns searches of which none is open.
func New(parts Parts) Searches {
	ss := Searches{Parts: parts, hosts: silences{}}
	ss.requests.byNumber = map[uint32]*request{}
	// An answer to the last run's question must not pass for one to this run's.
	ss.requests.serial = uint64(parts.Self.Random.Uint32())
	return ss
}

// Concerns reports whether a range may have leaves. If not, the search among members answers for all of it.
func (ss *Searches) Concerns(ids skipplus.Range) bool {
	for range ss.List.Saved().Within(ids) {
		return true
	}
	return !ss.List.Current() || ss.stranded()
}

// stranded reports whether this gateway is a host that has given up its last neighbor. It can find only its own leaves,
// and clients with several agents wait for its word on those. So it does not hold requests for the members' return.
func (ss *Searches) stranded() bool {
	if len(ss.Members.Table.Neighbors) > 0 || !ss.Self.Joined {
		return false
	}
	_, hosts := ss.List.Hosts().Find(ss.Self.ID)
	return hosts
}

// Lookup starts a lookup. The answer may be given before it returns.
func (ss *Searches) Lookup(asked search.LookupRequest) {
	as := search.RangeRequest{
		Tag: asked.Tag, Range: skipplus.Only(asked.ID), Limit: 1, Timeout: asked.Timeout, MaxAge: asked.MaxAge,
	}
	as.Detailed = true
	ss.start(&request{asked: as, trace: asked.Trace})
}

// Range starts a range request. The answer may be given before it returns.
func (ss *Searches) Range(asked search.RangeRequest) {
	asked.Limit = min(max(asked.Limit, 1), search.MaxLimit)
	ss.start(&request{asked: asked, isRange: true})
}

func (ss *Searches) start(r *request) {
	all := &ss.requests
	if len(all.byNumber) >= perDatagram*ss.Self.Budget || all.questions >= questionsPerDatagram*ss.Self.Budget {
		ss.Self.Counters.Shed++
		ss.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		ss.Deliver(search.Answer{Tag: r.asked.Tag, Reason: search.ReasonBusy})
		return
	}
	ss.open(r)
	known := !r.isRange && ss.List.Saved().Has(r.page.From)
	if known || ss.List.Current() {
		ss.fixPage(r)
	}
}

func (ss *Searches) open(r *request) {
	all, now := &ss.requests, ss.Self.Now
	all.serial++
	r.number, r.began, r.deadline = uint32(all.serial), now, now+min(r.asked.Timeout, search.MaxTimeout)
	r.page, r.dueAt, r.members.answeredAt = r.asked.Range, base.Never, base.Never
	all.byNumber[r.number] = r
	ss.wake(r, now)
}

func (ss *Searches) wake(r *request, at base.Time) {
	if at < r.dueAt {
		r.dueAt = at
		ss.requests.serial++
		ss.requests.due.Push(agenda.Entry[*request]{At: at, Order: ss.requests.serial, What: r})
	}
}

// Advance moves on each request that is due, and returns when it is next needed.
func (ss *Searches) Advance() base.Time {
	due := &ss.requests.due
	for due.Earliest() <= ss.Self.Now {
		r := due.Pop().What
		if r.dueAt <= ss.Self.Now && ss.requests.byNumber[r.number] == r {
			r.dueAt = base.Never
			ss.step(r)
		}
	}
	return ss.DueAt()
}

// DueAt returns when Advance is next needed.
func (ss *Searches) DueAt() base.Time { return min(ss.requests.due.Earliest(), base.Never) }

// step does all that a request calls for now.
func (ss *Searches) step(r *request) {
	var next base.Time
	if r.report != nil {
		next = ss.stepCheck(r)
	} else {
		next = ss.stepRequest(r)
	}
	if next == base.Never {
		ss.end(r)
	} else {
		ss.wake(r, min(max(next, ss.Self.Now+time.Millisecond), r.deadline))
	}
}

// stepRequest returns when it is next needed, or never once it has answered.
func (ss *Searches) stepRequest(r *request) base.Time {
	next := r.deadline
	if !r.fixed {
		next = min(next, ss.browse(r))
	}
	if r.fixed {
		next = min(next, ss.canvass(r))
	}
	ss.askMembers(r)
	if r.ready(ss.Self.Now-contestTries*ss.patience()) || ss.Self.Now >= r.deadline {
		ss.Deliver(r.answer(ss.Self.Now))
		return base.Never
	}
	if r.asked.Streamed {
		ss.stream(r)
	}
	return next
}

func (ss *Searches) end(r *request) {
	delete(ss.requests.byNumber, r.number)
	ss.requests.questions -= len(r.questions)
}

// Cancel ends an owner's requests with the chosen tags, with no answer.
func (ss *Searches) Cancel(owner search.Owner, chosen func(tag uint64) bool) {
	for _, r := range ss.requests.byNumber {
		if search.OwnerOf(r.asked.Tag) == owner && chosen(r.asked.Tag) {
			ss.end(r)
		}
	}
	ss.Members.Cancel(search.ByLeafSearch, func(tag uint64) bool { return ss.requests.byNumber[uint32(tag)] == nil })
}

// Stop ends all requests.
func (ss *Searches) Stop() {
	for _, number := range slices.Sorted(maps.Keys(ss.requests.byNumber)) {
		r := ss.requests.byNumber[number]
		ss.end(r)
		if r.report == nil {
			ss.Deliver(search.Answer{Tag: r.asked.Tag, Reason: search.ReasonStopping})
		}
	}
}

// Stalled forgets which hosts were silent, since this gateway was not listening.
func (ss *Searches) Stalled() { clear(ss.hosts) }

// Audit drops junk, and what is known of gateways that are hosts no more.
func (ss *Searches) Audit() { ss.hosts.audit(ss.Self.Now, ss.List.Hosts()) }

func (ss *Searches) ticket(r *request) wire.Ticket {
	return wire.Ticket{Search: r.number, Stamp: base.Stamp(ss.Self.Now)}
}

// patience is how long a host is given to answer.
func (ss *Searches) patience() base.Time { return ss.Pacer.Timeout(0) + wire.TellWithin }
