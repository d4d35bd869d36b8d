package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// greetsTwice is the largest fleet whose members repeat their first greeting of a seed. In a larger one, thousands may call it at once.
const greetsTwice = 256

// greetAgain follows a knock. If that was a member's first on a seed that it does not remember, the seed may be of another fleet.
// That one denies this fleet until the greeting has come, so it is not left to one datagram.
func (ks *Knocks) greetAgain(k *candidate, share pacer.Share) {
	first := k.lostAt == 0 && !k.alive && k.wait == firstKnock
	if !first || ks.Novice() || ks.self.Listed > greetsTwice || k.Address == ks.port.Address() {
		return
	}
	remembered := slices.ContainsFunc(ks.candidates.active, func(c *candidate) bool { return c.Address == k.Address })
	if !remembered && ks.pacer.Admits(share) {
		ks.port.Begin()
		ks.hooks.Greet(0, true)
		ks.pacer.Send(k.Address, share)
	}
}
