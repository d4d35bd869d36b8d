package veto

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// fewTold are given testimony at once, which the shortest queue has room for.
	fewTold = 4
	// That takes one part of the budget in budgetPart at most.
	budgetPart = 4
	maxTold    = 64
)

// telling is when a gateway was last given testimony.
type telling struct {
	to netip.AddrPort
	at base.Time
}

// owes reports whether a complaint calls for testimony. A weak gateway cannot wait for a plea, which would be late or dropped.
func (v *Bridge) owes(c *complaint) bool {
	n := v.Table.Neighbors.Find(c.id)
	switch {
	case c.pleaded:
		return true
	case c.answeredAt == base.Never:
		return false
	}
	return v.weak() && (sound(n) || c.repeated() || v.SeesBlock())
}

// urgency puts those who plead before the rest, since they lodge the vetoes.
func (c *complaint) urgency() base.Time {
	if c.pleaded {
		return safety.VetoLasts - safety.VetoEvery
	}
	return 0
}

// chooseHearers picks those who are next given testimony: a few of those that have waited longest.
func (v *Bridge) chooseHearers() {
	now := v.Self.Now
	if len(v.told) > 0 && (now-v.told[len(v.told)-1].at).Abs() < v.restBetween() {
		return
	}
	var waiting []telling
	for _, c := range slices.Backward(v.complaints) {
		if n := v.Table.Neighbors.Find(c.id); c.pleaded && n != nil {
			v.refresh(n)
		}
		is, last := func(t telling) bool { return t.to == c.by.Address }, base.LongAgo
		if !v.owes(&c) {
			continue
		}
		if i := slices.IndexFunc(v.told, is); i >= 0 {
			last = v.told[i].at
		}
		if c.at > last && now-last >= leastGrace/2 || c.proved && now-last >= safety.VetoEvery-reviewEvery {
			waiting = append(waiting, telling{c.by.Address, max(last, now-safety.VetoLasts) - c.urgency()})
		}
	}
	slices.SortStableFunc(waiting, func(a, b telling) int { return cmp.Compare(a.at, b.at) })
	v.untold = nil
	for _, next := range waiting {
		if len(v.untold) == fewTold || slices.Contains(v.untold, next.to) {
			continue
		}
		v.told = slices.DeleteFunc(v.told, func(t telling) bool { return t.to == next.to })
		v.told, v.untold = append(v.told[max(len(v.told)+1-maxTold, 0):], telling{next.to, now}), append(v.untold, next.to)
	}
	if len(v.untold) > 0 && v.swamped() && (!v.Tied() || v.Pacer.Slowed() || v.unpaced()) && (v.Bridging() || len(v.untold) == fewTold) {
		v.Pacer.Hush(reviewEvery) // the next review hands it to a queue that has drained
		return
	}
	v.testify()
}

// restBetween is the least time from one round of testimony to the next. That leaves a small budget room for the repair that ends the need.
func (v *Bridge) restBetween() base.Time {
	rest := v.Pacer.Takes(fewTold * budgetPart)
	if v.swamped() {
		return max(rest, 2*reviewEvery)
	}
	return rest
}

// refresh probes a neighbor that has not been heard of late.
func (v *Bridge) refresh(n *overlay.Neighbor) {
	if unheard := v.Self.Now - heardAt(n); unheard > leastGrace && !v.swamped() || unheard > safety.VetoLasts/2 {
		v.Detector.Probe(n)
	}
}

// testify sends the testimony that is due, as far as the gate has room. It waits behind nothing, since the accusations may fill the link.
func (v *Bridge) testify() {
	for ; len(v.untold) > 0 && v.Pacer.MaySend(v.Self.Now, pacer.Echoes); v.untold = v.untold[1:] {
		v.sendDirectly(v.untold[0], v.ownTestimony())
	}
	for ; len(v.callers) > 0 && v.Pacer.MaySend(v.Self.Now, pacer.Echoes); v.callers = v.callers[1:] {
		v.sendDirectly(v.callers[0], &wire.Testimony{})
	}
}

// excuses reports whether a full link may explain a silence that began at a time.
func (v *Bridge) excuses(since base.Time) bool {
	silence := v.Self.Now - since
	return silence < safety.VetoLasts || silence < 2*safety.VetoLasts && v.nearBlock()
}

// belied reports whether the accused has been heard since a complaint, and still is. Its silence is borne for longer, the longer it was heard.
// One that is short of CPU is heard by some and missed by others, with no wall between them.
func (v *Bridge) belied(c *complaint) bool {
	n := v.Table.Neighbors.Find(c.id)
	return n != nil && !n.Lagging() && c.answeredAt != base.Never && v.Self.Now-heardAt(n) < safety.VetoEvery+v.Pacer.RoundTrip()+heardAt(n)-c.answeredAt
}

// ownTestimony dates each neighbor's last word back by this gateway's round trip, which that and the testimony spend on its link.
func (v *Bridge) ownTestimony() *wire.Testimony {
	m := &wire.Testimony{Weak: v.swamped(), Unpaced: v.unpaced(), Proved: v.weak() && v.SeesBlock(), Every: wire.SpanOf(v.restBetween())}
	m.Walled = v.pairs(v.belied) >= splitPairs
	for _, n := range v.Table.Neighbors {
		if v.SeesBlock() {
			v.refresh(n)
		}
		ago := v.Self.Now - heardAt(n) + v.Pacer.RoundTrip() + v.Self.Lag
		if len(m.Heard) < maxNamed && (!n.Doubted() || v.swamped() && (!n.PresumedDead() || v.excuses(max(heardAt(n), n.Challenge().FirstAt)))) {
			m.Heard = append(m.Heard, wire.Named{ID: n.ID, Ago: wire.SpanOf(ago)})
		}
	}
	// A full link may even have given some up.
	for i := 0; i < len(v.leases) && len(m.Heard) < maxNamed && v.swamped() && v.nearBlock(); i++ {
		if l := &v.leases[i]; l.missedAt != base.LongAgo && v.Table.Neighbors.Find(l.id) == nil && v.excuses(max(l.missedAt, l.sentAt)) {
			m.Heard = append(m.Heard, wire.Named{ID: l.id, Ago: wire.SpanOf(safety.LongestVeto)})
		}
	}
	return m
}
