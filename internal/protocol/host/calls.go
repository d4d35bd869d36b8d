package host

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A leaf is rung at most every ringGap, however many ask. One answer serves all who came before its ring.
	ringGap = 200 * time.Millisecond
	// A ring that is not answered is repeated, after up to longestRingGap.
	longestRingGap = time.Second
	// After hopelessRings, the leaf is dead or its NAT has forgotten it. Either way, it is rung each hopelessGap.
	hopelessRings, hopelessGap = 12, 3 * time.Second
	// briefWithin is too short for the counter to outrun a brief header.
	briefWithin = time.Minute
	// Who waits for a leaf asks again after askGap, in case a Tell was lost.
	// Once silentRings are unanswered it is unlikely that there was one, so that is after silentAskGap.
	askGap, silentRings, silentAskGap = time.Second, 6, safety.WordLasts * 7 / 10
	// burstCalls is how many a metered leaf's plan saves up.
	burstCalls = 20
	// askersPerDatagram caps the askers by the budget.
	askersPerDatagram = 32
)

// calls are the questions that wait for leaves to answer. Each ends within a few seconds.
type calls struct {
	byLeaf map[skipplus.ID]*call
	// rings has each call once, and tells each asker at least once.
	rings  agenda.Queue[*call]
	tells  agenda.Queue[*asker]
	askers int
	serial uint64
	// behind: the budget has held some ring back for over a round.
	behind bool
}

// call is the ringing of one leaf.
type call struct {
	leaf   skipplus.ID
	askers []*asker
	// witness: it is to be rung once, to test the link.
	witness bool
}

// asker is one Ask.
type asker struct {
	to                wire.Pointer
	ticket            wire.Ticket
	challenge         wire.Token
	detailed, watched bool
	// A leaf is found if it has run since then. The asker is forgotten at until, which its first Tell sets.
	since, until base.Time
	// For a watch, one that keeps its lease on time need only have run since leasedSince.
	leasedSince base.Time
	// open are the leaves that it has not had a final word on, and ringing counts those that have yet to answer.
	open    []skipplus.ID
	ringing int
	// told: it has had its first Tell. ended: and its last.
	told, ended bool
}

func (c *calls) ringAt(at base.Time, due *call) {
	c.serial++
	c.rings.Push(agenda.Entry[*call]{At: at, Order: c.serial, What: due})
}

func (c *calls) tellAt(at base.Time, a *asker) {
	c.serial++
	c.tells.Push(agenda.Entry[*asker]{At: at, Order: c.serial, What: a})
}

// OnAsk takes in a question about some leaves.
func (h *Host) OnAsk(from wire.Pointer, m *wire.Ask) {
	c, now := &h.calls, h.Self.Now
	if c.askers >= askersPerDatagram*h.Self.Budget {
		h.Self.Counters.Shed++
		h.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		return
	}
	a := &asker{
		to: from, ticket: m.Ticket, detailed: m.Detailed, watched: m.Watched, open: slices.Clone(m.IDs),
		since: now - base.Time(m.WithinMs)*time.Millisecond, until: base.Never, challenge: m.Challenge,
	}
	if a.leasedSince = base.LongAgo; m.SinceMs != 0 {
		a.leasedSince = now - base.Time(m.SinceMs)*time.Millisecond
	}
	for _, id := range a.open {
		if h.stateOf(h.leaseOf(id), a) == wire.Calling {
			call := h.callOf(id)
			call.askers = append(call.askers, a)
			a.ringing++
		}
	}
	c.askers++
	if a.ringing == 0 {
		c.tellAt(now, a)
	} else {
		c.tellAt(now+wire.TellWithin, a)
	}
}

func (h *Host) callOf(leaf skipplus.ID) *call {
	c := &h.calls
	if c.byLeaf[leaf] == nil {
		c.byLeaf[leaf] = &call{leaf: leaf}
		c.ringAt(h.Self.Now, c.byLeaf[leaf])
	}
	return c.byLeaf[leaf]
}

func (h *Host) callWitness(leaf skipplus.ID) { h.callOf(leaf).witness = true }

// affords reports whether the leaf's plan pays for a call now.
func (l *lease) affords(now base.Time) bool {
	return l.paidUntil-now <= (burstCalls-1)*l.callEvery()
}

func (l *lease) callEvery() base.Time { return base.Time(l.terms.CallEveryMs) * time.Millisecond }

// askAgainIn is how long a word of this lease should stand.
func (e *entry) askAgainIn(now base.Time) base.Time {
	gap := askGap
	if e.rings >= silentRings {
		gap = silentAskGap
	}
	return min(gap, e.leasedUntil()-now+time.Millisecond)
}

// repeatAfter is how long the last ring is given.
func (e *entry) repeatAfter() base.Time {
	if e.rings == 0 {
		return ringGap
	}
	if e.rings >= hopelessRings {
		return hopelessGap
	}
	first := max(min(e.roundTrip, safety.LongestRoundTrip)*3/2, ringGap)
	return max(first, min(ringGap<<min(e.rings/2, 3), longestRingGap))
}

func (h *Host) ringWhatIsDue() {
	c, now := &h.calls, h.Self.Now
	for c.rings.Earliest() <= now && h.Pacer.Admits(pacer.Lookups) {
		call := c.rings.Pop().What
		call.askers = slices.DeleteFunc(call.askers, func(a *asker) bool { return a.ended })
		e := h.leases.find(call.leaf)
		wanted := call.witness || len(call.askers) > 0
		if !wanted || e == nil || now >= e.until || !e.affords(now) {
			delete(c.byLeaf, call.leaf)
			continue
		}
		e.rungAt = min(e.rungAt, now)
		if now-e.rungAt >= e.repeatAfter() {
			call.witness = false
			h.ring(e)
		}
		// An answer may come sooner than a repeat is due, and leave those who have asked since.
		c.ringAt(min(e.rungAt+e.repeatAfter(), now+ringGap), call)
	}
	c.behind = c.rings.Earliest() < now-h.Self.Round
}

func (h *Host) ring(e *entry) {
	now := h.Self.Now
	// A leaf that has not lately had a header of this run cannot open a brief datagram.
	h.send(e.source, &wire.Ring{Stamp: h.stamp()}, e.rings == 0 && now-e.rungAt < briefWithin)
	if e.rings == 0 {
		e.lostCalls.quiet = now - e.heardAt
	}
	e.rungAt, e.rings = now, max(e.rings+1, e.rings)
	if e.callEvery() > 0 {
		e.paidUntil = max(e.paidUntil, now) + e.callEvery()
		e.seal()
	}
}

// stamp is the clock, from an origin that differs in each run, so that no answer to an earlier run's can be replayed.
func (h *Host) stamp() uint32 { return base.Stamp(h.Self.Now) + uint32(h.Port.Boot()) }

// OnRung takes in the answer to a ring.
func (h *Host) OnRung(from *session.Sender, m *wire.Rung) {
	if e := h.leases.find(from.ID); e != nil && e.rings > 0 {
		e.lostCalls.noteAnswer()
	}
	e, now := h.hearAgain(from), h.Self.Now
	if e == nil {
		return
	}
	rungAt := base.StampedAt(now, m.Stamp-uint32(h.Port.Boot()))
	if rungAt < e.leasedAt.Truncate(time.Microsecond) {
		return
	}
	returned := !e.proved && e.sightedAt != base.LongAgo && rungAt-e.sightedAt > e.keepalive()+safety.Grace
	e.noteRun(rungAt)
	e.roundTrip, e.proved = now-rungAt, true
	// No twin speaks from the same address, so the run before has ended.
	if e.former.source == e.source && !e.former.several {
		e.former.until = min(e.former.until, now)
	}
	e.seal()
	if returned {
		h.keepSightings([]skipplus.ID{e.id})
	}
	call := h.calls.byLeaf[from.ID]
	if call == nil {
		return
	}
	call.askers = slices.DeleteFunc(call.askers, func(a *asker) bool {
		if h.stateOf(e, a) != wire.Running {
			return false
		}
		a.ringing--
		if a.told || a.ringing == 0 {
			h.calls.tellAt(now, a)
		}
		return true
	})
}

// noteGoodbye has those told who wait for a leaf.
func (c *calls) noteGoodbye(now base.Time, leaf skipplus.ID) {
	if call := c.byLeaf[leaf]; call != nil {
		for _, a := range call.askers {
			c.tellAt(now, a)
		}
	}
}
