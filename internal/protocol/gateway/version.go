package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// testedSeeds is how many seeds take part in one test of the IP versions.
const testedSeeds = 3

// auditVersion leaves an IP version that now works only within the site. The site's own datagrams hide that, so the seeds are asked to try both.
func auditVersion(g *Gateway) {
	if !confinedToSite(g) {
		g.port.ForgetVersionTests()
		return
	}
	left := testedSeeds
	for seed := range g.contacts.Knocks.SeedAddresses {
		own := g.port.VersionsFor(seed)
		if own == nil || left == 0 {
			continue
		}
		if left--; g.port.LeaveFailedVersion(own[1]) {
			g.contacts.Knocks.HurryAll()
			g.detector.Alarm.Raise()
			return
		}
		for _, address := range own {
			g.pacer.Post(pacer.Chores, seed, g.port.Wrap(address, &wire.Sync{At: address}))
		}
	}
}

// confinedToSite reports whether only a handful answer directly, and the rest through relays or not at all.
// A site that is most of its fleet cannot tell that from an outage of the rest, so it tests only for a while after each.
func confinedToSite(g *Gateway) bool {
	direct, relayed := 0, 0
	for _, n := range g.table.Neighbors {
		if g.port.Relays(n.Address) {
			relayed++
		} else if !n.Doubted() {
			direct++
		}
	}
	if !g.self.Joined || direct == 0 || direct > safety.SiteSize {
		return false
	}
	reach := g.census.Reach()
	hasFallen := g.port.ReachHasFallen(reach.Now, reach.Before)
	return relayed > 1 || reach.Now <= 4*safety.SiteSize && (hasFallen || 2*reach.Now < reach.Before)
}
