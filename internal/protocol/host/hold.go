package host

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaflist"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// straggleFor is how long datagrams of a leaf's last run may arrive after one of its next.
	straggleFor = 5 * time.Second
	// owedRounds is how many rounds of the budget may wait as answers to Holds. A leaf tries again after that.
	owedRounds = 8
)

// owed is an answer to a leaf.
type owed struct {
	to      netip.AddrPort
	message wire.Message
	// tock takes the place of the message.
	tock []byte
}

func (h *Host) mostOwed() int { return owedRounds * h.Self.Budget }

// LastHeader returns that of the last datagram from the leaf at an address.
func (h *Host) LastHeader(source netip.AddrPort) (wire.Header, bool) {
	return h.leases.lastHeader(source)
}

// OnHold takes in a keep-alive that is no tick, or a goodbye.
func (h *Host) OnHold(from *session.Sender, m *wire.Hold) {
	if held := h.hold(from, m); held != nil {
		h.owe(&h.helds, owed{to: from.Source, message: held})
	}
}

// hold returns the answer, if any is due.
func (h *Host) hold(from *session.Sender, m *wire.Hold) (held *wire.Held) {
	if hostid.Reserved.Contains(from.ID) || from.Boot == 0 {
		return nil
	}
	if !m.Goodbye && h.leases.justWoke(h.Self.Now) {
		return nil // Its leaf may have died since, and otherwise tries again.
	}
	if !hostid.Serves(h.Self.ID, from.ID) {
		return h.refer(from, m)
	}
	var before face
	if e := h.leases.find(from.ID); e != nil {
		before = e.face(h.Self.Now)
	}
	e := h.admit(from, m)
	if e == nil {
		return nil
	}
	moved := e.source.IsValid() && e.source != from.Source && !e.changesWay(m.Terms)
	e.countMove(moved)
	e.countLostCall(h.Self.Now)
	if m.Goodbye {
		e.left, e.power, e.until = true, m.Power, h.Self.Now
		h.calls.noteGoodbye(h.Self.Now, e.id)
		h.leases.noteGoodbye(e.id)
	} else {
		h.renew(e, m)
	}
	h.hear(e, from)
	if address := e.address(); address.IsValid() {
		e.located = netip.AddrPort{}
		if h.Locates(wire.Pointer{ID: e.id, Address: address}, e.boot, m.Located) {
			e.located = address
		}
	}
	// A leaf that gets no answer states its terms, and signs for its address.
	if !m.Goodbye && (e.placed() || m.Terms.Seconds != 0) {
		held = h.answer(e, m, moved)
	}
	e.seal()
	if e.face(h.Self.Now) != before {
		h.noteChange(e.id)
	}
	return held
}

// Leased reports whether a leaf has a lease.
func (h *Host) Leased(leaf skipplus.ID) bool {
	e := h.leases.find(leaf)
	return e != nil && h.Self.Now < e.until
}

// Expel ends the lease of a run whose certificate has been revoked, or else is trusted no longer. It is not expected back.
func (h *Host) Expel(leaf skipplus.ID, boot uint64, revoked bool) {
	e := h.leases.find(leaf)
	switch {
	case e == nil:
		return
	case e.boot == boot:
		e.left, e.expelled, e.revoked, e.until = true, true, revoked, min(e.until, h.Self.Now)
	case e.former.boot == boot && !e.former.several:
		e.former.until = base.LongAgo
	}
	e.seal()
	h.noteChange(leaf)
}

// admit returns the lease with the sender as its run, or nil if the Hold is not to be heeded.
func (h *Host) admit(from *session.Sender, m *wire.Hold) *entry {
	e, now := h.leases.find(from.ID), h.Self.Now
	switch {
	case e != nil && e.boot == from.Boot:
		if e.left && !e.expelled || from.Counter <= e.counter {
			return nil
		}
		// An expelled run has lost its key, so this one has shown a new certificate.
		e.left, e.expelled, e.revoked = false, false, false
		return e
	case e != nil && m.Goodbye && now < e.until:
		if e.former.boot == from.Boot && !e.former.several {
			e.former.until = base.LongAgo
			e.seal()
		}
		return nil
	case m.Terms.Seconds == 0 && !m.Goodbye:
		return nil // the next try states them
	case e == nil:
		e = h.add(from.ID)
	case e.former.boot == from.Boot && now-e.firstAt < straggleFor && !e.former.twin:
		return nil // A twin that had to wait would move to another host, where nobody sees the two together.
	}
	if e != nil {
		e.displace(now, from.Boot)
	}
	return e
}

func (h *Host) add(id skipplus.ID) *entry {
	ranking := h.List.Hosts().Rank(id)
	return h.leases.add(id, ranking.First(h.Self.ID))
}

// hear notes any datagram of a lease's run that is newer than the last.
func (h *Host) hear(e *entry, from *session.Sender) {
	h.leases.setSource(e, from.Source)
	h.leases.setMark(e)
	e.counter, e.heardAt, e.rings = from.Counter, h.Self.Now, 0
	if e.awaited && !e.stranded {
		e.awaited = false
		h.noteChange(e.id)
	}
	// Only a lease can go overdue, and so show if this was the last sign.
	if h.Self.Now < e.until && !e.stranded {
		h.listening.hear(h.Self.Now)
	}
}

// hearAgain is for any other message than a Hold. It returns nil unless that is news from the run that is known.
func (h *Host) hearAgain(from *session.Sender) *entry {
	e := h.leases.find(from.ID)
	if e == nil || e.boot != from.Boot || e.left || from.Counter <= e.counter {
		return nil
	}
	h.hear(e, from)
	e.seal()
	return e
}

func (h *Host) renew(e *entry, m *wire.Hold) {
	now := h.Self.Now
	if m.Terms.Seconds != 0 {
		e.terms = m.Terms
	}
	if m.Described {
		e.profile, e.described = string(m.Profile), true
	}
	if len(m.Traits) > 0 {
		e.traits = string(m.Traits)
	}
	// A leaf that can send and not receive must not hold its feeder up for good, so only its first such try gets a lease.
	stranded := m.Slow && m.Alone || m.Unanswered
	repeated := stranded && e.stranded && (e.slow || !m.Slow)
	if e.alone, e.stranded = m.Alone, stranded; repeated {
		return
	}
	e.slow, e.strayUntil = m.Slow, base.LongAgo
	if now >= e.until {
		e.leasedAt, e.proved = now, false
	}
	sentAfter := h.leases.sentAfter(now) - h.Self.Lag
	if e.proved {
		e.noteRun(sentAfter)
	}
	// A leaf that hears no host can prove nothing, and must not keep every watch of its feeder stale.
	if e.proved || m.Slow || m.Unanswered {
		e.spokeAt = max(e.spokeAt, sentAfter)
	}
	e.until = now + e.keepalive() + safety.Grace
	if m.Slow {
		e.until += safety.SlowGrace - safety.Grace
	} else {
		e.aloneAt = 0
	}
}

// changesWay reports whether the leaf itself has gone to another uplink or port, which says nothing of its NAT.
func (r *run) changesWay(next wire.Terms) bool {
	stated := r.terms.Seconds != 0 && next.Seconds != 0
	return stated && (r.terms.OtherPort != next.OtherPort || r.terms.Address != next.Address)
}

func (r *run) keepalive() base.Time {
	return min(base.Time(r.terms.Seconds)*time.Second, safety.LongestKeepalive)
}

func (h *Host) answer(e *entry, m *wire.Hold, moved bool) *wire.Held {
	held := wire.Held{Turn: m.Turn, Moved: moved, Unlisted: !h.listed(e), Member: e.twin(h.Self.Now)}
	held.Direct, held.CutOff, held.Uncallable = e.direct(), held.Unlisted && !h.Spreading(), e.uncallable()
	held.Enlisting = held.Unlisted && h.enlisting.knowsSpread()
	held.Full = h.List.Saved().Full() && !h.List.Saved().Knows(e.id)
	if m.Alone {
		h.cover(e, &held)
	}
	if !e.proved {
		held.Stamp, e.rungAt = h.stamp(), h.Self.Now
	}
	if hosts := h.hostsOf(e.id); wire.DigestOfHosts(hosts) != e.terms.Hosts {
		held.Hosts = hosts
	}
	ranking := h.List.Hosts().Rank(e.id)
	if ranked := ranking.In(hostid.Site(h.Self.ID)); len(ranked) > 0 {
		held.Better = ranked[0] != h.Self.ID && !h.misses(ranked[0])
	}
	return &held
}

// refer tells a leaf of another region who its hosts are.
func (h *Host) refer(from *session.Sender, m *wire.Hold) *wire.Held {
	hosts := h.hostsOf(from.ID)
	if len(hosts) == 0 || m.Goodbye {
		return nil
	}
	return &wire.Held{Turn: m.Turn, Unlisted: true, Hosts: hosts}
}

// hostsOf returns a leaf's hosts. It has only those that every member knows, or a lease there could be overlooked.
func (h *Host) hostsOf(leaf skipplus.ID) []wire.Pointer {
	known := h.enlisting.spreadHosts()
	ranking := known.Rank(leaf)
	var hosts []wire.Pointer
	for _, id := range ranking.All() {
		host, _ := known.Find(id)
		hosts = append(hosts, wire.Pointer{ID: id, Address: host.ForLeaves})
	}
	return hosts
}

func (e *enlisting) spreadHosts() *leaflist.Hosts {
	e.hosts.Follow(e.spread)
	return &e.hosts
}

func (h *Host) owe(queue *[]owed, answer owed) {
	if len(*queue) >= h.mostOwed() {
		h.Self.Counters.Shed++
		h.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		return
	}
	*queue = append(*queue, answer)
}

func (h *Host) sendOwed() {
	for _, queue := range [...]*[]owed{&h.helds, &h.outcomes} {
		for ; len(*queue) > 0 && h.Pacer.Admits(pacer.Lookups); *queue = (*queue)[1:] {
			next := (*queue)[0]
			if next.tock == nil {
				h.send(next.to, next.message, false)
				continue
			}
			h.Port.Begin()
			h.Port.PutSealed(next.tock)
			h.Pacer.Send(next.to, pacer.Lookups)
		}
	}
}

// send sends a leaf one message. The caller has asked the gate.
func (h *Host) send(to netip.AddrPort, message wire.Message, brief bool) {
	h.Port.Begin()
	h.Port.Bare(h.SealerFor(to))
	if brief {
		h.Port.Shorten()
	}
	h.Port.Put(message)
	h.Pacer.Send(to, pacer.Lookups)
}
