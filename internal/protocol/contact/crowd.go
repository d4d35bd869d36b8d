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

// knocksInCrowd reports whether this knock is one of thousands. It then leaves out the fleet's name, which is half of its size.
// A seed of another fleet asks for that when an acknowledged stranger calls, and a silent one gets it with the next knock.
func (ks *Knocks) knocksInCrowd(seed *candidate) bool {
	return ks.self.Joined && ks.putsOff(seed) && ks.inCrowd()
}

// inCrowd reports whether this gateway is inside its fleet, and has returned there together with others.
func (ks *Knocks) inCrowd() bool {
	fellows := 0
	for _, n := range ks.table.Neighbors {
		if n.Fellow {
			fellows++
		}
	}
	return fellows >= crowdFellows && ks.table.Anchored()
}

// firstKnockAt returns when a seed that is put off is due.
func (ks *Knocks) firstKnockAt(seed *candidate) base.Time {
	at := min(seed.sentAt, ks.self.Now) + peersFirst
	if !ks.inCrowd() {
		return at
	}
	spread := min(base.Time(ks.self.Listed)*spreadEach, longestSpread)
	joinTakes := spread / 4 // until then, its knock would be twice as long
	return at + joinTakes + base.Time(uint64(ks.self.Bits)%uint64(spread-joinTakes))
}
