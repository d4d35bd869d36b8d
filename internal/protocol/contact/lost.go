package contact

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lostSet is in order of loss.
type lostSet []*knock

// regain takes an address that has answered out of the lost set, and reports whether it was there.
// Those lost together tend to come back together, so the others of its outage are tried too.
func (ks *Knocks) regain(from wire.Pointer, joined bool) bool {
	at := func(k *knock) bool { return k.Address == from.Address || k.aliasOf == from.Address && k.ID == from.ID }
	i := slices.IndexFunc(ks.lost, func(k *knock) bool { return at(k) || k.ID == from.ID })
	if i < 0 {
		return false
	}
	// If it was running all along, a partition has healed, and any of them may be back.
	healed, lostAt, count := joined && ks.lost[i].ID == from.ID, ks.lost[i].lostAt, len(ks.lost)
	ks.lost = slices.DeleteFunc(ks.lost, at)
	for _, k := range ks.lost {
		together := (k.lostAt - lostAt).Abs() < minKnock
		if together {
			k.wait = min(k.wait, 2*firstKnock)
		}
		if together || healed {
			ks.knockSoon(k, time.Second)
		}
	}
	return len(ks.lost) < count
}

// KnockStalest brings forward the knock on the chosen lost peer that has waited longest, and reports whether there is one.
func (ks *Knocks) KnockStalest(chosen func(skipplus.ID) bool) bool {
	var stalest *knock
	for _, k := range ks.lost {
		if chosen(k.ID) && (stalest == nil || k.sentAt < stalest.sentAt) {
			stalest = k
		}
	}
	if stalest != nil {
		ks.knockSoon(stalest, 2*ks.self.Round)
	}
	return stalest != nil
}

// FindLost returns the last address of a lost peer.
func (ks *Knocks) FindLost(id skipplus.ID) (wire.Pointer, bool) {
	if i := slices.IndexFunc(ks.lost, func(k *knock) bool { return k.ID == id }); i >= 0 {
		return ks.lost[i].Pointer, true
	}
	return wire.Pointer{}, false
}

// LostCount returns the size of the lost set.
func (ks *Knocks) LostCount() int { return len(ks.lost) }

// lose remembers the address of a peer that went silent.
func (ks *Knocks) lose(pointer wire.Pointer) {
	ks.lost = slices.DeleteFunc(ks.lost, func(k *knock) bool { return k.Address == pointer.Address })
	ks.lost = append(ks.lost, &knock{Pointer: pointer, lostAt: ks.self.Now, sentAt: ks.self.Now, wait: 5 * firstKnock / 2, stretch: ks.stretch()})
	if len(ks.lost) > maxLost {
		i := ks.mostCrowdedLoss()
		ks.lost = slices.Delete(ks.lost, i, i+1)
	}
}

// mostCrowdedLoss picks the lost peer to forget: the one with the others closest
// around it in time, for its age. Every past outage so keeps a few, however many follow.
func (ks *Knocks) mostCrowdedLoss() int {
	best, least := 1, 0.0
	for i := 1; i < len(ks.lost)-1; i++ {
		spacing := ks.lost[i+1].lostAt - ks.lost[i-1].lostAt + ks.self.Jitter(base.MinSilence)
		if crowding := float64(spacing) / float64(ks.self.Now-ks.lost[i].lostAt+base.SweepEvery); i == 1 || crowding < least {
			best, least = i, crowding
		}
	}
	return best
}
