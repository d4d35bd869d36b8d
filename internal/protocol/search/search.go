// Package search runs the requests of a gateway's own clients: it sends their
// queries, asks again for what is missing, and answers when the proof is whole.
package search

import (
	"container/heap"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/canvass"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/protocol/witness"
)

// Limits of a request.
const (
	MaxTimeout = time.Minute
	MaxLimit   = 4096
	// searchesPerDatagram times the budget caps the requests in flight.
	searchesPerDatagram = 32
)

// Router sends queries.
type Router interface {
	canvass.Launcher
	Forward(q *wire.Query, to wire.Pointer) bool
}

// Parts are the layers that searches work with.
type Parts struct {
	Self    *base.Self
	Port    *session.Port
	Pacer   *pacer.Pacer
	Table   *overlay.Table
	Witness *witness.Witness
	Replier *reply.Replier
	Router  Router
	// Answer ends a request. It must not start another.
	Answer func(Answer)
}

// Searches are the requests in flight.
type Searches struct {
	Parts
	table  searchTable
	thrift thrift
	leads  []lead
	// heardAt is when another gateway was last heard.
	heardAt base.Time
	// stopped: no more requests are taken.
	stopped bool
}

// New returns a set of searches that is empty.
func New(parts Parts) Searches { return Searches{Parts: parts} }

// search is one request in flight.
type search struct {
	tag   uint64
	nonce uint64
	// want is the whole range asked for; a lookup's holds one id.
	want          skipplus.Range
	limit         int
	lookup, trace bool
	// farthest is the longest path that a traced lookup is known to have taken.
	farthest []skipplus.ID
	// lavish: there was budget to spare when it began.
	lavish bool
	// leastRoom is how many it may ask at a time even behind a queue of others' queries.
	leastRoom int
	// opened: the range has reached its members or flanks, so there are holes to ask for.
	opened bool
	// dark: the dead are known to be in the way. home counts the times that it has turned to a home.
	dark bool
	home uint8
	// collected is nil for a client's request, and otherwise takes the proof, or nil if there is none in time.
	collected func(p *proof.Proof, silent []wire.Pointer)
	// errand, unless zero, is the nonce of the origin that it is run for.
	errand uint64
	// crowded: members have said that many others ask for the same.
	crowded bool
	// adopted: a gateway that is better placed is searching the range for this one.
	adopted bool
	// turn counts the searches before it whose lead it follows.
	turn uint8
	// homeless: the last search for the same waited for its home in vain.
	homeless bool
	// outsider: this gateway was not acknowledged when it heard some of the proof.
	outsider bool

	proof  proof.Proof
	silent []wire.Pointer
	roll   roll
	// leasedFlanks are those of a gap that a lease has shown to be empty.
	leasedFlanks []wire.Pointer
	// canvass is nil until there is a sign that the dead are in the way.
	canvass *canvass.Canvass
	// pace is the longest usual round trip among those that have reported.
	pace base.Time
	// cutAt is where the last wave asked for begins.
	cutAt skipplus.ID
	// attempts counts those since the last progress, and copies all queries launched.
	attempts, copies uint8
	flanksAsked      uint8

	began, deadline base.Time
	// askAt is when the next attempt is due, and canvassAt the canvass's next step.
	askAt, canvassAt base.Time
	// hopeUntil holds a denial back, while its subject may still answer from its last address.
	hopeUntil base.Time
	dueAt     base.Time
	index     int
}

// Lookup starts a lookup. The answer may be given before it returns.
func (ss *Searches) Lookup(request LookupRequest) {
	want := skipplus.Range{From: request.ID, To: request.ID}
	ss.admit(&search{tag: request.Tag, want: want, limit: 1, lookup: true, trace: request.Trace}, request.Timeout)
}

// Range starts a range request. The answer may be given before it returns.
func (ss *Searches) Range(request RangeRequest) {
	ss.admit(&search{tag: request.Tag, want: request.Range, limit: min(max(request.Limit, 1), MaxLimit)}, request.Timeout)
}

// Collect searches a range for other gateways, and reports false if there is no room. The clues are ids that an earlier search found silent.
func (ss *Searches) Collect(want skipplus.Range, limit int, clues []skipplus.ID, timeout base.Time, done func(*proof.Proof, []wire.Pointer)) bool {
	if !ss.hasRoom() {
		return false
	}
	s := &search{want: want, limit: limit, lavish: true, collected: done}
	ss.start(s, timeout)
	ss.allowCanvass(s, signCredit+len(clues))
	s.canvass.Follow(clues...)
	ss.schedule(s)
	return true
}

func (ss *Searches) hasRoom() bool {
	return !ss.stopped && ss.table.Len() < searchesPerDatagram*ss.Self.Budget
}

func (ss *Searches) start(s *search, timeout base.Time) {
	s.nonce, s.began, s.deadline, s.canvassAt = ss.Self.SearchNonce(), ss.Self.Now, ss.Self.Now+min(timeout, MaxTimeout), base.Never
	s.roll.callAt = base.Never
	heap.Push(&ss.table, s)
	ss.followLead(s)
	ss.ask(s)
	ss.schedule(s)
}

// admit refuses at once what could only wait. Work that is under way comes first.
func (ss *Searches) admit(s *search, timeout base.Time) {
	ss.thrift.count(ss.Self.Now)
	switch {
	case ss.stopped:
		ss.answer(Answer{Tag: s.tag, Reason: ReasonStopping})
	case !ss.hasRoom() || ss.Pacer.Waiting(pacer.Queries) >= ss.Self.Budget && !ss.asksLittle():
		ss.Self.Counters.Shed++
		ss.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		ss.answer(Answer{Tag: s.tag, Reason: ReasonBusy})
	default:
		if s.lavish = ss.mayBeLavish(); ss.asksLittle() {
			s.leastRoom = 1
		}
		ss.start(s, timeout)
	}
}

// Heard notes a datagram from another gateway. One that has just heard none may be cut off, and denies nobody.
func (ss *Searches) Heard() { ss.heardAt = ss.Self.Now }

// Awaits reports whether a search with this nonce is in flight.
func (ss *Searches) Awaits(nonce uint64) bool { return ss.table.byNonce[nonce] != nil }

func (ss *Searches) schedule(s *search) {
	if s.dueAt = min(s.deadline, s.askAt, s.canvassAt, s.roll.callAt); s.hopeUntil > ss.Self.Now {
		s.dueAt = min(s.dueAt, s.hopeUntil)
	}
	heap.Fix(&ss.table, s.index)
}

// Advance goes on with the searches that are due, and returns when the next is.
func (ss *Searches) Advance() base.Time {
	for ss.table.Len() > 0 {
		s := ss.table.byTime[0]
		switch now := ss.Self.Now; {
		case s.dueAt > now:
			return s.dueAt
		case ss.conclude(s):
			continue
		case s.deadline <= now:
			ss.giveUp(s, ss.whyUnanswered(s))
			continue
		case s.roll.callAt <= now:
			s.roll.callAt = ss.callRoll(s)
		case s.askAt > now:
		case ss.Replier.Busy() && !ss.asksLittle():
			// A retry would only lengthen the queue that may have held up the first try.
			s.askAt = now + canvass.Hedge(ss.Pacer)
		default:
			sent := s.copies
			if ss.ask(s); s.copies != sent {
				ss.Self.Counters.Hedged++
				ss.thrift.streak = 0
			}
		}
		if s.canvassAt <= ss.Self.Now {
			s.canvassAt = s.canvass.Step(&s.proof, s.page())
		}
		ss.schedule(s)
	}
	return base.Never
}

// Stop ends all requests, and refuses those that follow.
func (ss *Searches) Stop() {
	for ss.stopped = true; ss.table.Len() > 0; {
		ss.giveUp(ss.table.byTime[0], ReasonStopping)
	}
}

// Scramble spares the requests, which are the clients' and not protocol state.
func (ss *Searches) Scramble(s base.Scrambler) {
	ss.thrift, ss.heardAt = thrift{s.Rate(), uint8(s.Uint32())}, s.Time()
	ss.leads = []lead{{want: s.Range(), lookup: s.Flag(), at: s.Time(), turn: uint8(s.Uint32()), atHome: s.Flag(), living: []wire.Pointer{s.Pointer()}, silent: []skipplus.ID{s.Pointer().ID}}}
}

// searchTable finds a search by its nonce, and is a heap by the time that each is due.
type searchTable struct {
	byTime  []*search
	byNonce map[uint64]*search
}

func (t *searchTable) Len() int           { return len(t.byTime) }
func (t *searchTable) Less(i, j int) bool { return t.byTime[i].dueAt < t.byTime[j].dueAt }

func (t *searchTable) Swap(i, j int) {
	t.byTime[i], t.byTime[j] = t.byTime[j], t.byTime[i]
	t.byTime[i].index, t.byTime[j].index = i, j
}

func (t *searchTable) Push(item any) {
	s := item.(*search)
	if t.byNonce == nil {
		t.byNonce = map[uint64]*search{}
	}
	s.index, t.byTime, t.byNonce[s.nonce] = len(t.byTime), append(t.byTime, s), s
}

func (t *searchTable) Pop() any {
	last := len(t.byTime) - 1
	s := t.byTime[last]
	t.byTime[last], t.byTime = nil, t.byTime[:last]
	delete(t.byNonce, s.nonce)
	return s
}
