package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// MayLackFleet reports whether the fleet that this gateway was told to join may lie behind seeds that have not answered.
// One that has been told the fleet's size goes by that instead.
func (g *Gateway) MayLackFleet() bool {
	if g.config.ExpectGateways > 0 {
		return false
	}
	seeds := &g.contacts.Knocks
	return seeds.MostSeedsSilent() || seeds.AnySeedSilent() && g.Roster().Known.Len() <= safety.SiteSize
}

// AdoptRoster takes in a stored roster that the driver has held back since the start, and spreads what the fleet lacks of it.
func (g *Gateway) AdoptRoster(now base.Time, stored Roster) {
	g.setClock(now)
	g.roster.Adopt(stored)
	g.self.RepairSoon()
}

// FolderWithheld reports whether this gateway or a neighbor has ids and retirements on its disk that may yet turn out to be the fleet's.
// If it remembers its fleet, that takes half of the neighbors.
func (g *Gateway) FolderWithheld(remembers bool) bool { return g.roster.Withheld(remembers) }
