package veto

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// receiptFor is word that the vetoes of some arrivals have crossed, and is both arrived and awaited. One that has come no hop speaks for every side.
// It lasts no time, since earlier releases take it for word of a trial.
func receiptFor(named []wire.Named, hops uint8) *wire.Veto {
	return &wire.Veto{Arrived: true, Awaited: true, Hops: hops, Named: named}
}

// crosses reports whether this gateway is a way, or has the only proof on its side. The inner end of a pair may so be named by nobody.
func (v *Arrivals) crosses() bool {
	return v.isWay() || v.Tied() && !v.seconded() && v.provesTie() && len(v.farSides()) > 0
}

// farSides returns the neighbors to which this gateway passes an arrival on.
func (v *Arrivals) farSides() (sides []netip.AddrPort) {
	for _, n := range v.Table.Neighbors {
		if (v.IsWay(n.ID) || v.hasEnds() && slices.Contains(v.ends[:], n.Address)) && !n.PresumedDead() && !v.Port.Relays(n.Address) {
			sides = append(sides, n.Address)
		}
	}
	return sides
}

// awaitReceipts follows an arrival that is being passed on. Those who still owe one for an earlier word are waited for first.
func (v *Arrivals) awaitReceipts(a *arrival) {
	sides := v.farSides()
	if a.owed = slices.DeleteFunc(a.owed, func(side netip.AddrPort) bool { return !slices.Contains(sides, side) }); len(a.owed) == 0 {
		a.owed = sides
	}
}

// repeatArrivals sends again what has had no receipt.
func (v *Arrivals) repeatArrivals() {
	for _, side := range v.farSides() {
		m := wire.Veto{Lasts: wire.SpanOf(safety.ArrivalLasts), Arrived: true, Hops: wayHops}
		for _, a := range v.arrived {
			if !a.due && slices.Contains(a.owed, side) && len(m.Named) < maxNamed {
				m.Named = append(m.Named, wire.Named{ID: a.id, Ago: wire.SpanOf(v.Self.Now - a.at)})
			}
		}
		if len(m.Named) > 0 {
			v.Pacer.Post(pacer.Notices, side, &m)
		}
	}
	v.Self.RepairBy(v.Self.Now + batchEvery)
}

// OnReceipt takes in word that vetoes on arrivals have been lodged.
func (v *Arrivals) OnReceipt(from *session.Sender, m *wire.Veto) {
	for _, named := range m.Named {
		if named.ID == v.Self.ID && m.Hops == 0 && v.announcedSince != base.Never {
			v.lodgedAt = min(v.lodgedAt, v.Self.Now)
		} else if i := slices.IndexFunc(v.arrived, func(a arrival) bool { return a.id == named.ID }); i >= 0 && m.Hops > 0 {
			v.passReceipt(&v.arrived[i], from)
		}
	}
}

func (v *Arrivals) passReceipt(a *arrival, from *session.Sender) {
	if !slices.Contains(a.owed, from.Address) {
		return
	}
	if a.owed = slices.DeleteFunc(a.owed, func(side netip.AddrPort) bool { return side == from.Address }); len(a.owed) == 0 {
		v.Pacer.Post(pacer.Notices, a.from, receiptFor([]wire.Named{{ID: a.id}}, 0))
	}
}

// TellJoiner adds the tie that stands, and its ways, to the Sync for a joiner on this side. That has lost nobody, so no other word of it need come.
// It goes as a single proof, which only a joiner takes without a second.
func (v *Arrivals) TellJoiner(n *overlay.Neighbor) {
	if !n.Joining || !v.Tied() || v.Port.Relays(n.Address) {
		return
	}
	ways := v.Ways()
	if v.crosses() {
		ways = append(ways, wire.Pointer{ID: v.Self.ID, Address: v.Port.Address()})
	}
	t := slices.MaxFunc(v.ties, func(a, b tie) int { return cmp.Compare(a.until, b.until) })
	word := wire.Tie{Lasts: wire.SpanOf(min(t.until-v.Self.Now, safety.LongestVeto)) - 1, AgeTenths: tenths(max(v.Self.Now-t.from, 0))}
	for _, word.Way = range ways {
		v.Port.Put(&word)
	}
}
