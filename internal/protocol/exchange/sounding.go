package exchange

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// sound begins a sounding if one is due. The neighbor with the nearest id is the likeliest to be on this gateway's feeder, and the farthest the least.
func (e *Exchange) sound() {
	if len(e.table.Neighbors) < fewestCarriers || !e.pacer.Gauge().WantsSounding() {
		return
	}
	byDistance := func(a, b *overlay.Neighbor) int {
		return cmp.Compare(skipplus.Distance(a.ID, e.self.ID), skipplus.Distance(b.ID, e.self.ID))
	}
	near, far := slices.MinFunc(e.table.Neighbors, byDistance), slices.MaxFunc(e.table.Neighbors, byDistance)
	timed := func(n *overlay.Neighbor) bool { return n.RoundTrip() > 0 && !n.Doubted() && !e.port.Relays(n.Address) }
	if timed(near) && timed(far) && near.Cost() == base.UsualCost { // a poor link is often late by chance
		e.pacer.Gauge().Sound(scoutTo(near), scoutTo(far), e.contacts.NewSync(0))
	}
}

func scoutTo(n *overlay.Neighbor) pacer.Scout {
	return pacer.Scout{To: n.Address, RoundTrip: n.RoundTrip()}
}
