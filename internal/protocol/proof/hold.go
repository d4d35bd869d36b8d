package proof

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// holdFor allows two demands on the slowest link.
	holdFor = 5 * safety.LongestRoundTrip / 2
	// leastHeld datagrams name a few thousand gateways. Those that wait for a Checker come on top.
	leastHeld = 256
	// maxDemands are made for one proof.
	maxDemands = 6
	// lentDemands of those go to the lenders that a list names. No list can keep its members from being asked.
	lentDemands = 3
	// What is held is looked at looksPerRound times a round. A proof that follows its message has come by the first look.
	looksPerRound = 4
	// On a slow link, one look asks for slowBatch proofs, which its queue holds. The next waits for the time that slowBatchBytes take, so they leave a third of it free.
	slowBatch, slowBatchBytes = 4, 1440
)

// waiting is what lacks a proof.
type waiting struct {
	held []held
	// early are the proofs that have come before their certificates.
	early []wire.Proof
	asked Cache[answer, demands]
	long  longChains
	// checkedSince is when a Checker took each address's proof.
	checkedSince Cache[spot, base.Time]
	// fetchedAt is when a proof was last asked for on behalf of others.
	fetchedAt Cache[wire.Pointer, base.Time]
	// owedTo are the last who have asked for a proof that was not at hand.
	owedTo Cache[wire.Pointer, []netip.AddrPort]
	// proved: something has been since the last look, and lookAt is when the next is due in any case.
	proved bool
	lookAt base.Time
}

type held struct {
	from     session.Sender
	messages []byte
	since    base.Time
	needs    []answer
	// leaves: it needs the goodbye of gone, which nobody is asked for.
	leaves bool
	gone   run
	// hosted: its needs are about leaves, so only its sender is asked.
	hosted bool
	// lenders are said to have the proofs.
	lenders []netip.AddrPort
}

type demands struct {
	count  uint8
	lastAt base.Time
}

// hold drops the oldest if there is no room.
func (g *Guard) hold(h held, messages []byte) {
	w := &g.waiting
	if len(w.held) == 0 {
		w.lookAt = g.Self.Now + g.Self.Round/looksPerRound
	}
	h.messages, h.since = slices.Clone(messages), g.Self.Now
	most := leastHeld
	if g.Checker != nil {
		most += MaxChecks
	}
	w.held = append(w.held[max(len(w.held)+1-most, 0):], h)
}

// Release reads the messages that have been proved since they came. No datagram may be open.
func (g *Guard) Release() {
	w := &g.waiting
	if !w.proved {
		return
	}
	var ready []held
	kept := w.held[:0]
	for _, h := range w.held {
		for len(h.needs) > 0 && g.proves(h.needs[0]) {
			h.needs = h.needs[1:]
		}
		if len(h.needs) == 0 && (!h.leaves || g.left(h.gone)) {
			ready = append(ready, h)
		} else {
			kept = append(kept, h)
		}
	}
	w.held, w.proved = slices.Delete(w.held, len(kept), len(w.held)), false
	for _, h := range ready {
		g.Port.Reopen(&h.from, h.messages)
		g.Read(&h.from)
	}
}

// Advance asks for the proofs that are lacking, sends those that are owed, and returns when it is next needed.
func (g *Guard) Advance() base.Time {
	w, now, rest := &g.waiting, g.Self.Now, g.Self.Round/looksPerRound
	longest := g.Pacer.AirTime(slowBatchBytes)
	if twin := g.Self.TwinAt(); twin.IsValid() {
		g.fetch(wire.Pointer{ID: g.Self.ID, Address: twin}) // it is named for a while after it has gone
	}
	if len(w.held) > 0 && (now >= w.lookAt || w.lookAt > now+max(rest, longest)) {
		w.lookAt = now + rest
		before := len(w.held)
		w.held = slices.DeleteFunc(w.held, func(h held) bool { return h.since > now || h.since < now-holdFor })
		g.Self.Counters.Unproved += uint64(before - len(w.held))
		if made := g.demandAll(now - rest/2); g.Pacer.Slowed() {
			w.lookAt = now + max(rest, longest*base.Time(made)/slowBatch)
		}
	}
	g.outbox.takesTurns = g.mobbed()
	if len(w.held) == 0 {
		return g.outbox.Drain()
	}
	return min(w.lookAt, g.outbox.Drain())
}

// demandAll asks for what has been lacking since a time, and returns how many demands it has made.
func (g *Guard) demandAll(since base.Time) (made int) {
	for _, h := range g.inTurn() {
		for _, need := range h.needs {
			if h.since > since || g.outbox.crowded() && !g.strained() || made == slowBatch && g.Pacer.Slowed() {
				return made
			}
			switch {
			case g.isChecking(need.Pointer):
			case g.proves(need):
				g.waiting.proved = g.waiting.proved || len(g.waiting.held) > leastHeld
			case g.demand(&h, need):
				made++
			}
		}
	}
	return made
}

// demand asks each lender, and then the gateway itself and whoever spoke for it in turn. The second saves a slow link's load.
func (g *Guard) demand(h *held, a answer) (made bool) {
	key := a
	if h.hosted {
		key.boot = h.from.Boot // Each host has its own demands, so one that has failed cannot use up another's.
	}
	d, _ := g.waiting.asked.Get(key, leastHeld*base.DefaultBudget)
	since := (g.Self.Now - d.lastAt).Abs()
	if since > holdFor {
		d.count = 0
	}
	takes := g.Pacer.Timeout(0) * base.Time(d.count+1) / 2
	if len(h.lenders) > 0 {
		takes += g.Pacer.Takes(len(h.needs)) // one gateway sends them all
	}
	if d.count >= maxDemands || d.count > 0 && since < takes || !g.mayAskForChain(a.Address) {
		return false
	}
	m, to := &wire.Proof{Step: wire.Demand, Pointer: a.Pointer, Nonce: a.nonce, Number: g.knownAt(a.Address)}, a.Address
	switch {
	case a.nonce != 0:
		m.Token = g.token(0, a.nonce)
	case d.count < lentDemands && len(h.lenders) > 0:
		to = h.lenders[int(d.count)%len(h.lenders)]
	case h.hosted || (d.count%2 == 0) == g.Pacer.Slowed():
		to = h.from.Address
	}
	g.outbox.Post(to, m)
	g.waiting.asked.Put(key, demands{d.count + 1, g.Self.Now}, leastHeld*base.DefaultBudget)
	return true
}

// askedInVain reports whether all demands for a proof have lately been made, and have had their time.
func (g *Guard) askedInVain(a answer) bool {
	d, _ := g.waiting.asked.Get(a, leastHeld*base.DefaultBudget)
	since := g.Self.Now - d.lastAt
	return d.count >= maxDemands && g.Pacer.Timeout(0) <= since && since <= holdFor
}

// fetch asks a gateway for the proof of its address and its whole chain, to pass them on to those who cannot ask it.
func (g *Guard) fetch(gateway wire.Pointer) {
	if at, found := g.waiting.fetchedAt.Get(gateway, aFew); !g.canPassOn(gateway) && (!found || (g.Self.Now-at).Abs() > g.Pacer.Timeout(0)) {
		g.waiting.fetchedAt.Put(gateway, g.Self.Now, aFew)
		g.outbox.Post(gateway.Address, &wire.Proof{Step: wire.Demand, Pointer: gateway})
	}
}
