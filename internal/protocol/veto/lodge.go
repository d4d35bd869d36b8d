package veto

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// reviewEvery is how often open disputes are looked at.
	reviewEvery = 250 * time.Millisecond
	// fewTold are handed a veto by the gateway that lodges it, whose link may be narrow. They pass it on.
	fewTold = 4
	// They take one part of the budget in budgetPart at most.
	budgetPart = 4
)

// Review follows the disputes, and lodges the vetoes that are due. Those go before all else, since the accusations may fill the link.
func (v *Vetoes) Review(share pacer.Share) {
	now := v.Self.Now
	v.hand()
	v.mayday()
	v.reviewLoad()
	if len(v.disputes) == 0 || !v.Pacer.MaySend(min(v.reviewedAt, now)+reviewEvery, share) {
		return
	}
	v.reviewedAt = now
	v.Self.RepairBy(now + reviewEvery)
	open := v.disputes[:0]
	for _, d := range v.disputes {
		if v.follow(&d) {
			open = append(open, d)
		}
	}
	v.disputes = open
	v.reviewSides()
	v.lodge()
}

// lodge sends the vetoes that the disputes call for, at once for a new one, and then as often as they must be renewed.
func (v *Vetoes) lodge() {
	var upheld []*dispute
	every := safety.VetoEvery
	for i := range v.disputes {
		if d := &v.disputes[i]; v.isHeard(d, v.Table.Neighbors.Find(d.id)) || v.cannotWait(d) {
			if upheld = append(upheld, d); !d.lodged {
				every = 2 * reviewEvery
			}
		}
	}
	if v.unpaced() || v.Bridging() && v.Self.Now < v.bridgingSince+safety.Verdict {
		every = min(every, 3*reviewEvery) // others are still beginning their trials
	}
	// Vetoes must leave a small budget room for the repair that ends them.
	every = max(every, v.Pacer.Takes(fewTold*budgetPart))
	if len(upheld) == 0 || (v.Self.Now-v.lodgedAt).Abs() < every {
		return
	}
	v.lodgedAt = v.Self.Now
	v.Self.Random.Shuffle(len(upheld), func(i, j int) { upheld[i], upheld[j] = upheld[j], upheld[i] }) // all who complain are told in turn
	for _, d := range upheld {
		d.lodged = true
	}
	heard, untried := v.toName(upheld)
	if v.walled && v.Table.BesideOlder() {
		v.Detector.Helpers.Wall.Raise()
	}
	v.untold = v.toTell(upheld, v.namesAll())
	v.words = [...]wire.Veto{
		{Lasts: wire.SpanOf(v.lasts()), Bridged: v.walled, Age: wire.SpanOf(v.Self.Now - v.bridgingSince), Swamped: v.swamped(), Named: heard},
		{Lasts: wire.SpanOf(v.lasts()), Untried: true, Named: untried},
	}
	if v.swamped() && v.Bridging() {
		v.Pacer.Hush(reviewEvery) // the next review hands it to a queue that has drained
		return
	}
	v.hand()
}

// lasts is how long a veto holds after its gateway was heard here. A slow link or a small budget renews it later, and through fewer.
func (v *Vetoes) lasts() base.Time {
	slack := base.Time(v.Detector.Slack()) * wire.SlackUnit
	return safety.VetoLasts + min(slack, safety.VetoLasts)
}

// cannotWait reports whether an accuser must be answered before the neighbor has been tried: by a weak bridge, or where the echo would come too late.
func (v *Vetoes) cannotWait(d *dispute) bool {
	delay := v.Detector.Own.Delay()
	return d.accused() && (v.Bridging() && v.weak() || delay >= far && v.Self.Now < d.accusedAt+delay)
}

// namesAll reports whether some may know this gateway's neighbors only through it. A single neighbor that stays blocked may have others behind it,
// whose calls a weak link does not carry.
func (v *Vetoes) namesAll() bool {
	lasting := func(d *dispute, n *overlay.Neighbor) bool {
		return v.isBlocked(d, n) && d.at-d.accusedAt > safety.VetoLasts
	}
	disputed := func(n *overlay.Neighbor) bool { d := v.disputeOver(n.ID); return d != nil && d.accused() }
	return v.Bridging() || v.weak() && v.pairs(lasting) > 0 || v.Detector.Own.Delay() >= far && v.count(disputed) >= splitPairs
}

// toName returns the neighbors in dispute, and has them probed for the next renewal. A bridge names all, since not all who miss one are in its sight.
// One that has not been heard of late is vouched for only up to the first sign against it.
func (v *Vetoes) toName(upheld []*dispute) (heard, untried []wire.Named) {
	now, all := v.Self.Now, v.namesAll()
	for _, n := range v.Table.Neighbors {
		d, heardAt, missedAt := v.disputeOver(n.ID), v.heardAt(n), now
		if !all && !slices.Contains(upheld, d) || len(heard)+len(untried) >= maxNamed {
			continue
		}
		if n.Probing() {
			missedAt = n.Challenge().FirstAt
		}
		if v.refresh(n); d != nil {
			missedAt = min(missedAt, d.accusedAt)
		}
		hears := v.answers(n) || d != nil && v.hears(d, n)
		if hears {
			heard = append(heard, wire.Named{ID: n.ID, Ago: wire.SpanOf(now - heardAt)})
		}
		if v.swamped() && v.walled && heardAt < v.bridgingSince+safety.VetoLasts {
			missedAt = now // it fell silent with the wall, and may have given this gateway up
		} else if v.swamped() {
			missedAt = min(max(missedAt, heardAt)+safety.VetoLasts, now) // the load explains some silence here
		}
		if (v.weak() || !n.Missing(now)) && (!hears || missedAt-heardAt > safety.VetoEvery) && now-missedAt < v.lasts() {
			untried = append(untried, wire.Named{ID: n.ID, Ago: wire.SpanOf(now - missedAt)})
		}
	}
	return heard, untried
}

// toTell returns a few gateways to hand a veto to: those that complain, and if there are two sides, those on the other too.
func (v *Vetoes) toTell(upheld []*dispute, bothSides bool) (told []netip.AddrPort) {
	most := fewTold
	if bothSides && v.Pacer.Takes(2*fewTold*budgetPart) < safety.VetoEvery {
		most = 2 * fewTold
	}
	tell := func(address netip.AddrPort) {
		if len(told) < most && base.Usable(address) && !slices.Contains(told, address) {
			told = append(told, address)
		}
	}
	for _, d := range upheld {
		n := v.Table.Neighbors.Find(d.id)
		if tell(d.by.Address); bothSides {
			tell(n.Address)
		}
	}
	// Those may be few, or gone. So others are told too who should hold one.
	for _, i := range v.Self.Random.Perm(len(v.Table.Neighbors)) {
		n := v.Table.Neighbors[i]
		if !n.PresumedDead() && v.weak() && (bothSides || n.ID != upheld[0].id && v.Table.Selects(n, v.Table.Neighbors.Find(upheld[0].id))) {
			tell(n.Address)
		}
	}
	most += len(v.callers)
	for _, caller := range v.callers {
		tell(caller)
	}
	clear(v.callers[:])
	return told
}

// OnCaller notes a gateway that wants this one as its neighbor. If it is none, its range has grown past those that it misses,
// and they may have been the only ones to pass it a veto.
func (v *Vetoes) OnCaller(caller wire.Pointer) {
	if v.Bridging() && v.Table.Neighbors.Find(caller.ID) == nil && caller.Address != v.callers[0] {
		v.callers = [...]netip.AddrPort{caller.Address, v.callers[0]}
	}
}

// hand sends the veto that was last lodged, as far as the gate has room. It waits behind nothing, since the accusations may fill the link.
func (v *Vetoes) hand() {
	for len(v.untold) > 0 && v.Pacer.MaySend(v.Self.Now, pacer.Echoes) {
		to := v.untold[0]
		if v.untold = v.untold[1:]; base.Usable(to) {
			v.Port.Begin()
			for i := range v.words {
				if word := &v.words[i]; len(word.Named) > 0 {
					v.Port.Put(v.wordFor(to, word))
				}
			}
			v.Pacer.Send(to, pacer.Echoes)
		}
	}
}
