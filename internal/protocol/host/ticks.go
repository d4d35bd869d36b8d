package host

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf pays for each answer, so it pairs its ticks, and one site answers for both.
// The other tells that site of the lease that it has renewed. If any of this fails, the leaf asks each by itself.

const (
	// Renewals gather for renewedEvery. The word of one is awaited for pairWithin, which leaves time for a leaf's next try.
	renewedEvery, pairWithin = 50 * time.Millisecond, 400 * time.Millisecond
	// renewedAtOnce fit a message, however far apart their ids are.
	renewedAtOnce = 40
)

// pairs are the paired ticks that are under way.
type pairs struct {
	// untold are those of which the first site is yet to be told, at tellAt.
	untold []renewal
	tellAt base.Time
	// halves are those that this host is to answer, and of which one half has come. queue has them in order of arrival.
	halves map[skipplus.ID]*half
	queue  []*half
}

type renewal struct {
	host, leaf skipplus.ID
	counter    uint16
}

// half is a leaf's tick, or the other site's word of its tick there.
type half struct {
	leaf skipplus.ID
	// counter is that of the tick at the other site.
	counter uint16
	until   base.Time
	// For a tick, alone and both are its answers without and with that word.
	to          netip.AddrPort
	alone, both []byte
}

// Ticker returns the last header of the run that a tick from an address may be of.
func (h *Host) Ticker(source netip.AddrPort, mark wire.RunMark) (wire.Header, bool) {
	return h.leases.ticker(source, mark)
}

// OnTick takes in a keep-alive that says nothing new. Its answer is sealed as it was.
func (h *Host) OnTick(from *session.Sender, tick wire.Tick, sealer *wire.Sealer) {
	held := h.hold(from, &wire.Hold{})
	if held == nil {
		return
	}
	tock, enough := wire.TockFor(held)
	partner, paired := h.partnerFor(from.ID)
	switch site := hostid.Site(h.Self.ID); {
	case !enough: // The leaf's later tries ask for the rest.
	case !tick.Paired || !paired:
		h.owe(&h.helds, owed{to: from.Source, tock: sealer.SealTock(tock, tick.Header)})
	case site != hostid.FirstSite(from.ID):
		h.tellRenewed(renewal{partner, from.ID, uint16(tick.Counter)})
	default:
		// The tick for site 0 leaves first.
		own := half{leaf: from.ID, counter: uint16(tick.Counter) + 1 - 2*uint16(site), to: from.Source}
		own.alone = sealer.SealTock(tock, tick.Header)
		tock.Both = true
		own.both = sealer.SealTock(tock, tick.Header)
		h.meet(&own)
	}
}

// partnerFor returns the host that a leaf ranks first in the other site, and whether that runs.
func (h *Host) partnerFor(leaf skipplus.ID) (skipplus.ID, bool) {
	ranking := h.List.Hosts().Rank(leaf)
	others := ranking.In((hostid.Site(h.Self.ID) + 1) % hostid.Sites)
	if len(others) == 0 {
		return 0, false
	}
	return others[0], h.hears(others[0])
}

func (h *Host) tellRenewed(r renewal) {
	p := &h.pairs
	if len(p.untold) == 0 {
		p.tellAt = h.Self.Now + renewedEvery
	}
	if len(p.untold) < h.mostOwed() {
		p.untold = append(p.untold, r)
	}
}

// OnRenewed takes in the word of a host in the other site.
func (h *Host) OnRenewed(from skipplus.ID, m *wire.Renewed) {
	for i, leaf := range m.Leaves {
		if partner, _ := h.partnerFor(leaf); partner == from {
			h.meet(&half{leaf: leaf, counter: m.Counters[i]})
		}
	}
}

// meet answers a leaf if the other half has come, and otherwise waits for that.
func (h *Host) meet(next *half) {
	p := &h.pairs
	first := p.halves[next.leaf]
	if first != nil && first.counter == next.counter && first.to.IsValid() != next.to.IsValid() {
		if !next.to.IsValid() {
			next = first
		}
		delete(p.halves, next.leaf)
		h.owe(&h.helds, owed{to: next.to, tock: next.both})
	} else if len(p.queue) < h.mostOwed() {
		next.until = h.Self.Now + pairWithin
		p.halves[next.leaf], p.queue = next, append(p.queue, next)
	}
}

// advancePairs tells the first sites, and answers the ticks that have waited in vain.
func (h *Host) advancePairs() {
	p, now := &h.pairs, h.Self.Now
	for ; len(p.queue) > 0 && p.queue[0].until <= now; p.queue = p.queue[1:] {
		if late := p.queue[0]; p.halves[late.leaf] == late {
			delete(p.halves, late.leaf)
			if late.to.IsValid() {
				h.owe(&h.helds, owed{to: late.to, tock: late.alone})
			}
		}
	}
	if now < p.tellAt {
		return
	}
	order := func(a, b renewal) int { return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.leaf, b.leaf)) }
	slices.SortStableFunc(p.untold, order)
	rest := slices.CompactFunc(p.untold, func(a, b renewal) bool { return order(a, b) == 0 })
	for len(rest) > 0 {
		to, _ := h.List.Hosts().Find(rest[0].host)
		var m wire.Renewed
		for host := rest[0].host; len(rest) > 0 && rest[0].host == host && len(m.Leaves) < renewedAtOnce; rest = rest[1:] {
			m.Leaves, m.Counters = append(m.Leaves, rest[0].leaf), append(m.Counters, rest[0].counter)
		}
		h.Reply(to.Pointer, &m)
	}
	p.untold = p.untold[:0]
}

func (p *pairs) dueAt() base.Time {
	next := base.Never
	if len(p.untold) > 0 {
		next = p.tellAt
	}
	if len(p.queue) > 0 {
		next = min(next, p.queue[0].until)
	}
	return next
}
