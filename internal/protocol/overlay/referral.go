package overlay

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// ReferralsFor returns whom a stranger should try next. The hints beside its id come first, as they
// bring it to its place in few steps. The rule's referrals follow, less those put off until it calls again.
func (t *Table) ReferralsFor(id skipplus.ID, bits skipplus.Bits, putOff func(*Neighbor) bool) []wire.Pointer {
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
	for n := range t.Rule().Referrals(id, bits) {
		if len(referrals) < maxReferrals && !putOff(n) && !slices.Contains(referrals, n.Pointer) {
			referrals = append(referrals, n.Pointer)
		}
	}
	return referrals
}
