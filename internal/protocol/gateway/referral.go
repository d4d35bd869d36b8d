package gateway

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// selectionFor yields the neighbors that another gateway would select if it knew no others.
func (g *Gateway) selectionFor(id skipplus.ID, bits skipplus.Bits) iter.Seq[*neighbor] {
	return func(yield func(*neighbor) bool) {
		for _, side := range bothSides {
			walk := skipplus.NewWalk(bits)
			for n := range g.neighbors.outward(id, side) {
				if !n.doubted && n.confirmed && walk.Pass(n.bits) && !yield(n) {
					return
				}
			}
		}
	}
}

// referralsFor returns whom a stranger should try next: the hints beside its
// id, which bring it to its place in few steps, and its pick of the neighbors.
func (g *Gateway) referralsFor(l *lead) []wire.Pointer {
	referrals, now := g.port.referrals[:0], tickOf(g.now)
	for _, side := range bothSides {
		i := g.hints.beside(l.ID, side)
		for g.hints.has(i) && g.hints.entries[i].shunned(now) {
			i += side.step()
		}
		if g.hints.has(i) && g.hints.entries[i].id != g.id {
			referrals = append(referrals, g.hints.pointer(g.hints.entries[i]))
		}
	}
	for n := range g.selectionFor(l.ID, l.bits) {
		if len(referrals) < maxReferrals && !g.unheard(n) && !slices.Contains(referrals, n.Pointer) {
			referrals = append(referrals, n.Pointer)
		}
	}
	return referrals
}
