package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// smallFleet is the largest whose members greet a seed twice. In a larger one, too many may call it at once.
const smallFleet = 256

// mayBeStranger reports whether a seed that has yet to answer may be of another fleet than the one that this gateway remembers.
// That fleet denies this one until it has been greeted.
func (ks *Knocks) mayBeStranger(seed *candidate) bool {
	if ks.Novice() || !ks.counts(seed) || ks.hasAnswered(seed) {
		return false
	}
	there := func(k *candidate) bool { return k.Address == seed.Address }
	return !slices.ContainsFunc(ks.candidates.active, there) && !slices.ContainsFunc(ks.candidates.lost, there)
}

// AwaitsStranger reports whether there is such a seed.
func (ks *Knocks) AwaitsStranger() bool {
	return slices.ContainsFunc(ks.candidates.seeds, ks.mayBeStranger)
}

// greetAgain follows a knock. The first greeting of such a seed is not left to one datagram.
func (ks *Knocks) greetAgain(k *candidate, share pacer.Share) {
	first := k.lostAt == 0 && k.wait == firstKnock
	if first && ks.self.Listed <= smallFleet && ks.mayBeStranger(k) && ks.pacer.Admits(share) {
		ks.port.Begin()
		ks.hooks.Greet(0, true)
		ks.pacer.Send(k.Address, share)
	}
}
