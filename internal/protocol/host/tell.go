package host

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// listedRoom is what a Listed has for its ids.
	listedRoom = session.MaxMessageBytes - 48
	// signedBytes is the most that a signature and its certificate's number add to a Tell.
	signedBytes = credential.MaxSignatureBytes + binary.MaxVarintLen64
	// seniorAfter is how long a run must have been known for every watch to have seen it.
	seniorAfter = time.Minute
)

// stateOf takes nil for a leaf that is not known.
func (h *Host) stateOf(e *entry, a *asker) wire.LeaseState {
	now := h.Self.Now
	switch {
	case e == nil:
		return wire.NoLease
	case now < e.until:
		return e.leasedState(now, a)
	case now < e.leasedUntil():
		return wire.Calling
	case e.left && !e.expelled:
		return wire.GaveUp
	}
	return wire.NoLease
}

func (e *entry) leasedState(now base.Time, a *asker) wire.LeaseState {
	known := (e.described || !a.detailed) && e.placed()
	switch {
	case known && a.watched && e.onTime(now) && e.ranAt >= a.leasedSince:
		return wire.Running
	case known && e.ranAt >= a.since.Truncate(time.Microsecond):
		return wire.Running
	case e.affords(now) || e.rungAt >= max(a.since, now-e.repeatAfter()):
		return wire.Calling
	}
	return wire.Metered
}

// onTime reports whether a run has spoken since its last keep-alive was due.
// What was read after a stall counts from when that began.
func (r *run) onTime(now base.Time) bool {
	spokeAt := min(r.heardAt, max(r.ranAt, r.spokeAt)+safety.LongestRoundTrip)
	return !r.overdue(now) && now-spokeAt < r.keepalive()+safety.Grace-lastTries
}

func (h *Host) wordOn(id skipplus.ID, a *asker) wire.Lease {
	e, now := h.leaseOf(id), h.Self.Now
	word := wire.Lease{ID: id, State: h.stateOf(e, a)}
	if word.State != wire.Running || a.watched { // A goodbye at another host may cancel a lease.
		alone := e != nil && e.own && e.aloneAt != 0 // It would come back to this host, and to no other of the site.
		word.Sure = h.waitedOut() >= h.keepaliveOf(id) && !alone
	}
	if word.State == wire.Calling || word.State == wire.Metered {
		word.AgainMs = uint16(e.askAgainIn(now) / time.Millisecond)
		e.awaited = e.awaited || a.watched
	}
	if e == nil || e.boot == 0 || now < e.strayUntil {
		return word
	}
	word.HeardMs = uint32(min((now-e.heardAt)/time.Millisecond+1, math.MaxUint32))
	// A watch shows a conflict by giving the leaf, so it must know that that runs.
	if word.Twin = e.twin(now); !a.watched {
		word.Twin = e.possibleTwin(now)
	}
	if word.State <= wire.GaveUp {
		word.Twin = netip.AddrPort{}
	}
	switch {
	case word.State == wire.Running:
		e.describe(now, a, &word)
	case word.State == wire.NoLease && !a.watched:
	case now >= e.former.until:
		word.Boot, word.Power = e.boot, e.power
	case now >= e.until && !e.former.several:
		word.Boot = e.former.boot
	}
	return word
}

func (e *entry) describe(now base.Time, a *asker, word *wire.Lease) {
	word.Address = e.address()
	if a.watched {
		word.Boot, word.Senior = e.boot, now-e.firstAt > seniorAfter
	}
	if a.detailed {
		word.Profile = []byte(e.profile)
	}
}

// tellWhatIsDue first gives an asker a word on each of its leaves, and later one on each whose call has ended.
func (h *Host) tellWhatIsDue() {
	c, now := &h.calls, h.Self.Now
	for c.tells.Earliest() <= now {
		a := c.tells.Pop().What
		if a.ended {
			continue
		}
		var words []wire.Lease
		a.open = slices.DeleteFunc(a.open, func(id skipplus.ID) bool {
			word := h.wordOn(id, a)
			if !a.told || word.State != wire.Calling {
				words = append(words, word)
			}
			return word.State != wire.Calling
		})
		h.tell(a, words)
		if len(a.open) == 0 || now >= a.until {
			a.ended = true
			c.askers--
		} else if !a.told {
			a.until = now + asksAgainIn(words)
			c.tellAt(a.until, a)
		}
		a.told = true
	}
}

// asksAgainIn returns by when an asker's next questions about all of some leaves will have come.
func asksAgainIn(words []wire.Lease) base.Time {
	var longest uint16
	for _, word := range words {
		longest = max(longest, word.AgainMs)
	}
	return base.Time(longest)*time.Millisecond + wire.TellWithin
}

func (h *Host) tell(a *asker, words []wire.Lease) {
	if len(words) == 0 {
		return
	}
	m := wire.Tell{Ticket: a.ticket, Hosts: h.List.Hosts().Digest(), Missing: h.missing()}
	if slices.ContainsFunc(words, func(word wire.Lease) bool { return word.Sure }) {
		m.WaitedOut = uint16(h.waitedOut() / time.Second)
	}
	room, signs := session.MaxMessageBytes-h.Port.SizeOf(&m), a.challenge != wire.Token{}
	if signs {
		room -= signedBytes
	}
	for len(words) > 0 {
		part := m
		part.Leases = wire.FittingLeases(words, room)
		words = words[len(part.Leases):]
		if signs {
			h.Sign(&part, a.challenge)
		}
		h.Reply(a.to, &part)
	}
}

// OnBrowse answers a question about the list. Until that has caught up, it gives only the sum.
func (h *Host) OnBrowse(from wire.Pointer, m *wire.Browse) {
	list := h.List.Saved()
	answer := wire.Listed{Ticket: m.Ticket, List: list.Sum(), Behind: !h.List.Whole()}
	if !answer.Behind {
		answer.IDs, answer.Range = wire.FittingIDs(list.Within(m.Range), m.Range, listedRoom)
	}
	h.Reply(from, &answer)
}
