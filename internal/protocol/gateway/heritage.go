package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// MayLackFleet reports whether the fleet that this gateway was told to join may lie behind seeds that have not answered.
func (g *Gateway) MayLackFleet() bool {
	seeds := &g.contacts.Knocks
	return seeds.MostSeedsSilent() || seeds.AnySeedSilent() && g.Roster().Known.Len() <= safety.SiteSize
}

// AdoptRoster takes in a stored roster that the driver has held back since the start, and spreads what the fleet lacks of it.
func (g *Gateway) AdoptRoster(now base.Time, stored Roster) {
	g.setClock(now)
	g.roster.Adopt(stored)
	g.self.RepairSoon()
}
