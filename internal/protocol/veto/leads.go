package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// These tell a search where it may find words. No denial rests on them.

// Leads returns a gateway that seems to reach across a block, if there is one, seconds before a tie can name it.
// Loss and full links bring in relays too, so a weak link has none.
func (v *Detours) Leads() []wire.Pointer {
	if v.Pacer.Slowed() || v.Pacer.Lossy() {
		return nil
	}
	for _, d := range v.detours {
		n := v.Table.Neighbors.At(d.Pointer)
		if n != nil && !n.Slowed && d.heard > 0 && !d.open && v.Port.Relays(d.Address) && !v.Port.Relays(d.way.Address) {
			return []wire.Pointer{d.way}
		}
	}
	return nil
}

// FarEnd returns a neighbor that answers here, and that far more on this side miss than any other, while no tie stands.
// If this gateway is one end of a pair, that is the other.
func (v *Bridge) FarEnd() (end wire.Pointer, found bool) {
	if len(v.complaints) < splitPairs || v.Tied() {
		return end, false
	}
	accusers, most, next := map[skipplus.ID]int{}, 0, 0
	for _, c := range v.complaints {
		if !v.Port.Relays(c.by.Address) {
			accusers[c.id]++
		}
	}
	for _, n := range v.Table.Neighbors {
		switch count := accusers[n.ID]; {
		case !v.answersDirectly(n):
		case count > most:
			end, most, next = n.Pointer, count, most
		default:
			next = max(next, count)
		}
	}
	if most < splitPairs || most <= 2*next {
		return wire.Pointer{}, false
	}
	return end, true
}

// Walled reports whether a tie stands, and this gateway needs relays for many of its neighbors. Strangers then seldom reach it.
func (v *Ties) Walled() bool { return v.Tied() && v.wellRelayed() }
