package overlay

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Heir returns the neighbor to hand a pointer to, or nil if there is none yet.
//
// It lies strictly between this gateway and the pointer. An edge is so replaced
// by two shorter ones, which is why hand-offs at the same moment cannot cut the
// overlay, and why each pointer comes to rest.
func (t *Table) Heir(id skipplus.ID) *Neighbor {
	var nearest *Neighbor
	holders := t.Hints.WithID(id)
	for n := range t.Neighbors.Outward(id, base.SideOf(id, t.self.ID)) {
		if !skipplus.Between(t.self.ID, n.ID, id) {
			break
		}
		if !n.Confirmed || n.Doubted {
			continue
		}
		if nearest == nil {
			nearest = n
		}
		if len(holders) == 0 {
			break
		}
		// With a neighbor that has the pointer already, its journey ends at once.
		for i := range holders {
			if holders[i].Holder == n.Slot {
				return n
			}
		}
	}
	return nearest
}

// selectionFor yields the neighbors that another gateway would select if it knew no others.
func (t *Table) selectionFor(id skipplus.ID, bits skipplus.Bits) iter.Seq[*Neighbor] {
	return func(yield func(*Neighbor) bool) {
		for _, side := range base.BothSides {
			walk := skipplus.NewWalk(bits)
			for n := range t.Neighbors.Outward(id, side) {
				if !n.Doubted && n.Confirmed && walk.Pass(n.Bits) && !yield(n) {
					return
				}
			}
		}
	}
}

// ReferralsFor returns whom a stranger should try next: the hints beside its
// id, which bring it to its place in few steps, and its pick of the neighbors, less the unheard.
func (t *Table) ReferralsFor(id skipplus.ID, bits skipplus.Bits, unheard func(*Neighbor) bool) []wire.Pointer {
	referrals, now := t.lists.referrals[:0], TickOf(t.self.Now)
	for _, side := range base.BothSides {
		i := t.Hints.Beside(id, side)
		for t.Hints.Has(i) && t.Hints.Entries[i].Shunned(now) {
			i += side.Step()
		}
		if t.Hints.Has(i) && t.Hints.Entries[i].ID != t.self.ID {
			referrals = append(referrals, t.Hints.Pointer(t.Hints.Entries[i]))
		}
	}
	for n := range t.selectionFor(id, bits) {
		if len(referrals) < maxReferrals && !unheard(n) && !slices.Contains(referrals, n.Pointer) {
			referrals = append(referrals, n.Pointer)
		}
	}
	return referrals
}
