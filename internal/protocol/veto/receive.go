package veto

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnVeto takes in a veto, and passes on what is news. lost reports whether a neighbor has lately gone silent within a stretch.
func (v *Vetoes) OnVeto(from *session.Sender, m *wire.Veto, lost func(skipplus.Range) bool) {
	transit := v.transit(from.ID)
	m.Named, m.Lasts = m.Named[:min(len(m.Named), maxNamed)], min(m.Lasts, wire.SpanOf(safety.LongestVeto)-1)
	for i := range m.Named {
		m.Named[i].Ago = wire.SpanOf(m.Named[i].Ago.Duration() + transit)
	}
	if m.Arrived {
		v.onArrived(from, m)
		return
	}
	if v.hurriesMaydays() && len(m.Named) == 1 && m.Named[0].ID == from.ID {
		v.vouchFor(from.ID)
	}
	if m.Beyond {
		v.spreadBeyond(m, from.ID, lost)
	} else if m.Walled {
		v.onWalled(m)
	}
	v.spread(m, from.ID)
}

// OnTie takes in word of a tie. lost reports whether any of this gateway's losses passes a test.
func (v *Vetoes) OnTie(from *session.Sender, m *wire.Tie, lost func(func(Loss) bool) bool) {
	if m.Lead {
		v.takeLead(m.Way, v.Self.Now-m.Age()-v.transit(from.ID), from.ID)
		return
	}
	if m.Far.IsValid() && !from.Via.IsValid() {
		v.notePair(from.Address, m.Far)
	}
	if m.Hops == 0 && !v.hasProof() {
		if !v.Self.Joined && !from.Via.IsValid() && !m.Awaited {
			v.renewTie(&wire.Tie{Lasts: wire.SpanOf(m.Lasts.Duration() - v.transit(from.ID)), AgeTenths: m.AgeTenths, Way: m.Way})
		}
		return // a single blocked gateway misses everybody, so it takes a second proof to show that it has a side
	}
	word := *m
	word.Far = netip.AddrPort{}
	// A full relay can keep word for longer than it lasts. It would then come back as news, long after a heal.
	overdue := max(from.Waited.Duration()-safety.LongestRoundTrip, 0)
	// So it would from a machine that is short of CPU, whose wait is not even known beyond the longest lag.
	delay := v.transit(from.ID) + overdue + v.lag(v.Table.Neighbors.Find(from.ID))
	if v.Self.Lag >= base.MaxLag && m.Hops < loneHops {
		word.Hops = maxHops
	}
	word.Lasts = wire.SpanOf(min(m.Lasts.Duration(), safety.LongestVeto) - delay)
	if m.Awaited {
		word.AgeTenths += tenths(delay) // or a hold would grow shorter with each slow link
		v.onHold(&word, from.ID, v.hearsAcross(), func(began base.Time) bool {
			return len(v.complaints) > 0 || lost(func(l Loss) bool { return l.At > began })
		})
	} else if t := v.renewTie(&word); t != nil {
		if t.seconded = true; m.Hops < nearHops || v.SeesBlock() || lost(t.explains) {
			t.tellers.Renew(from.ID, v.Self.Now, fewTold)
			v.passTie(t, word, from.ID)
		}
	}
}

// OnRelayed notes that a relay has brought a gateway's own datagram, which it had kept for a while.
func (v *Vetoes) OnRelayed(origin, way wire.Pointer, waited base.Time) {
	now, n := v.Self.Now, v.Table.Neighbors.At(origin)
	if n != nil {
		n.RelayedAt, n.RelayedAfter = now, wire.SpanOf(waited)
	}
	v.OnWord(origin, way.Address, waited)
	if i := slices.IndexFunc(v.detours, func(d detour) bool { return d.Pointer == origin }); i >= 0 {
		if d := &v.detours[i]; d.way != way {
			d.way, d.waySince = way, now
		}
		return
	}
	if n == nil || !v.Self.Joined || v.alone.Has(n.ID) {
		return
	}
	// One that has echoed directly since the last detour began shows a block that has grown.
	if len(v.detours) < maxDetours || n.DirectAt > v.detours[maxDetours-1].since {
		v.detours = append(v.detours[:min(len(v.detours), maxDetours-1)], detour{Pointer: origin, way: way, waySince: now, since: v.Port.RelayedSince(origin.Address), heardAt: now - 1, directAt: n.DirectAt, roundAt: now})
		v.Self.RepairBy(now + roundGap)
	}
}

// OnSought takes in a helper's word that it has heard another gateway.
func (v *Vetoes) OnSought(from *session.Sender, m *wire.Sought) {
	v.OnWord(m.By, cmp.Or(from.Via, from.Address), m.Waited.Duration()+from.Waited.Duration())
	if !m.Answering {
		return
	}
	c, helper := v.findCrossing(m.By.ID), v.Table.Neighbors.At(from.Pointer)
	if c != nil {
		c.vouched = true
	}
	// The members of a deaf district vouch for one another too.
	if !m.Direct || from.Via.IsValid() || helper == nil || !v.answersDirectly(helper) {
		return
	}
	if v.onReached(m.By.ID, from.ID); c != nil {
		c.reachedBy.Renew(from.ID, v.Self.Now, fewWays)
	}
}

// OnAnswer notes a datagram which shows that its sender hears others. A deaf gateway sends through relays too.
func (v *Vetoes) OnAnswer(from *session.Sender) {
	id := from.ID
	if !from.Via.IsValid() {
		return
	}
	if i := slices.IndexFunc(v.detours, func(d detour) bool { return d.ID == id }); i >= 0 {
		v.hearDetour(&v.detours[i])
	}
	if c := v.findCrossing(id); c != nil {
		c.hears = true
	}
}

// HeardFrom notes any datagram. One from a new run at another address is no word of the run that is held here.
func (v *Vetoes) HeardFrom(from *session.Sender) {
	v.EndInquest(from.ID)
	v.heardThroughJam(from)
	v.noteVoice(from)
	v.heardLaggard(from.ID)
	if len(v.complaints) == 0 {
		return
	}
	if n := v.Table.Neighbors.Find(from.ID); n != nil && (n.Address == from.Address || n.Boot == from.Boot) {
		if n.SentAt = v.Self.Now; v.Self.Starved() && !n.Lagging() && (v.promptAccusers(n.ID) >= splitPairs || v.awaited(n.ID)) {
			v.vouchFor(n.ID)
		}
	}
	if !v.swamped() {
		return
	}
	if l := v.find(from.ID); l != nil {
		l.sentAt = v.Self.Now
	}
}

func (v *Vetoes) hasProof() bool {
	return v.showsStranding() || slices.ContainsFunc(v.detours, func(d detour) bool { return d.proves() })
}

// Accompany has a Sync repeat the words that were last passed on. So they reach a newcomer, and cross an edge that has room for nothing else.
func (v *Vetoes) Accompany() {
	v.dropTies() // junk must not be passed on
	for i := range v.ties {
		if t := &v.ties[i]; v.Self.Now < t.passedUntil {
			v.Port.Put(&wire.Tie{Lasts: wire.SpanOf(t.passedUntil-v.Self.Now) - 1, Hops: max(t.hops, 1), AgeTenths: tenths(v.Self.Now - t.passedDate)})
		}
	}
	v.repeatHolds()
	v.repeatVetoes()
	v.repeatHidden()
}

// OnPlea takes in another gateway's wish for testimony.
func (v *Vetoes) OnPlea(from *session.Sender, m *wire.Plea) {
	v.notePlea(from, m)
	if len(m.Missed) == 0 {
		return
	}
	v.holdForPleas()
	if !v.weak() {
		v.reviewedAt = base.LongAgo
	}
}

// OnTestimony takes in whom another gateway hears. One that names nobody answers a direct try.
func (v *Vetoes) OnTestimony(from *session.Sender, m *wire.Testimony) {
	switch {
	case from.Via.IsValid(): // the relay is the bridge
	case len(m.Heard) == 0:
		v.Port.DropPath(from.Address) // both directions work
		v.answeredDirectly(from.ID)
		v.onAnswer(from.ID)
		v.onFlankAnswer(from.ID)
	default:
		v.takeTestimony(from, m)
	}
}

// PresumedDead follows a neighbor that has fallen silent.
func (v *Vetoes) PresumedDead(n *overlay.Neighbor) {
	v.alone = nil // the block may have grown
	v.noteLoss(n)
	v.keepFlank(n)
	v.noteLaggard(n)
}
