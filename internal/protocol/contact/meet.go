package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Meet takes word that a gateway runs at an address, and could not read a knock. The knocks there then start over, and at once if it can by now.
func (ks *Knocks) Meet(address netip.AddrPort, canRead bool) {
	for _, k := range slices.Concat(ks.candidates.seeds, ks.candidates.lost) {
		if k.Address != address || !k.challenge.Open() || !canRead && k.wait < minKnock {
			continue
		}
		if k.wait = firstKnock; canRead {
			k.stretch = 0
		}
		ks.self.RepairSoon()
	}
}

// AwaitChain takes in an echo that is held until its sender's long chain has been fetched. Further tries would only be in the way of that.
func (c *Contacts) AwaitChain(from wire.Pointer, echo uint32) {
	if k := c.candidates.find(from); k != nil && k.challenge.Matches(echo) {
		k.dueAt = max(k.dueAt, k.challenge.LastAt+safety.LongestRoundTrip)
	}
}
