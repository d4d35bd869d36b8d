package contact

import (
	"net/netip"
	"slices"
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
