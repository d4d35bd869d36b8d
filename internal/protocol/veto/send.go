package veto

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// transit is how long a gateway's word is taken to have been on its way.
func (v *Load) transit(from skipplus.ID) base.Time {
	transit := v.Pacer.RoundTrip() / 2
	if n := v.Table.Neighbors.Find(from); n != nil {
		transit = max(transit, min(n.EchoTakes(), safety.LongestRoundTrip)/2)
	}
	return transit
}

// sendDirectly uses no relay, since that may lie behind the block. The caller has asked the gate.
func (v *Load) sendDirectly(to netip.AddrPort, m wire.Message) {
	if !base.Usable(to) {
		return
	}
	v.Port.Begin()
	v.Port.Via(to)
	v.Port.Put(m)
	v.Pacer.Send(to, pacer.Echoes)
}

func (v *Load) post(to netip.AddrPort, m *wire.Veto) {
	v.Pacer.Post(pacer.Chores, to, m)
	v.Self.RepairSoon()
}

// nextFor returns up to so many neighbors that would be an id's too, its closest kin if not all.
func (v *Load) nextFor(id skipplus.ID, bits skipplus.Bits, ways int, from skipplus.ID) (next []*overlay.Neighbor) {
	for n := range v.Table.Rule().Referrals(id, bits) {
		if n.ID != from {
			next = append(next, n)
		}
	}
	if len(next) <= ways && ways > closerKin {
		return next
	}
	slices.SortStableFunc(next, func(a, b *overlay.Neighbor) int { return skipplus.Level(b.Bits, bits) - skipplus.Level(a.Bits, bits) })
	return next[:min(len(next), ways)]
}

// tellFew sends a message to a few neighbors on this side.
func (v *Load) tellFew(m wire.Message) {
	left := fewWays
	for _, i := range v.Self.Random.Perm(len(v.Table.Neighbors)) {
		if n := v.Table.Neighbors[i]; left > 0 && !n.Joining && !n.Doubted() && !v.Port.Relays(n.Address) {
			v.Pacer.Post(pacer.Notices, n.Address, m)
			left--
		}
	}
}

// tellTie sends word to the neighbors on this side. A link that is short of room leaves most of that to others.
func (v *Load) tellTie(m wire.Tie, from skipplus.ID, first bool) {
	if v.Detector.Own.Strained() || v.Pacer.Takes(v.Pacer.Waiting(pacer.Chores)) > leastGrace {
		return // it would not age in the queue, and so would come back as news
	}
	left := v.toTell(m.Hops)
	if v.swamped() || v.Pacer.Slowed() {
		left = fewTold
	}
	for _, i := range v.Self.Random.Perm(len(v.Table.Neighbors)) {
		n := v.Table.Neighbors[i]
		if left > 0 && n.ID != from && !n.Doubted() && !v.Port.Relays(n.Address) && v.hasRoom(n, first) {
			v.Pacer.Post(pacer.Chores, n.Address, &m)
			left--
		}
	}
	v.Self.RepairSoon()
}

// toTell is how many neighbors get a word that will then have come so many hops.
func (v *Load) toTell(hops uint8) int {
	if hops > nearHops && hops < loneHops {
		return farTold
	}
	return len(v.Table.Neighbors)
}

// hasRoom draws whether to tell a neighbor, which may have a narrow link.
func (v *Load) hasRoom(n *overlay.Neighbor, first bool) bool {
	return first || !n.Slowed || v.Self.Random.IntN(narrowTold) == 0
}
