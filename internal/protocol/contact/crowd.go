package contact

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// Thousands may return together, and all have the same few seeds. They seldom need those, since they remember their peers.
// But a seed may be the only way to another fleet, so each still knocks soon enough for that to merge within 30 s.

const (
	// The returners of a fleet of over largeFleet could fill a seed's link.
	largeFleet = 1024
	// peersFirst is how long remembered peers get before the seeds are tried.
	peersFirst = 1500 * time.Millisecond
	// A crowd spreads its first knocks over spreadEach for each gateway of the fleet, and over longestSpread at most.
	spreadEach, longestSpread = 2 * time.Millisecond, 20 * time.Second
	// With crowdFellows among its neighbors, a gateway has not returned alone.
	crowdFellows = 2
)

// putsOff reports whether a seed has yet to be knocked on, by a gateway that remembers a large fleet and some peers in it.
func (ks *Knocks) putsOff(seed *candidate) bool {
	untried := seed.stretch == 0 && seed.wait == 0
	hasPeers := len(ks.candidates.active)+len(ks.table.Neighbors) > 0
	return untried && hasPeers && ks.self.Listed > largeFleet && !ks.Novice()
}

// firstKnockAt returns when such a seed is due.
func (ks *Knocks) firstKnockAt(seed *candidate) base.Time {
	fellows := 0
	for _, n := range ks.table.Neighbors {
		if n.Fellow {
			fellows++
		}
	}
	at := min(seed.sentAt, ks.self.Now) + peersFirst
	if fellows < crowdFellows || !ks.table.Anchored() {
		return at
	}
	spread := min(base.Time(ks.self.Listed)*spreadEach, longestSpread)
	return at + base.Time(uint64(ks.self.Bits)%uint64(spread))
}
