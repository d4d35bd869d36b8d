package contact

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Thousands may return together, and all have the same few seeds. They seldom need those, since they remember their peers.
// But a seed may be the only way to another fleet, which denies them all until one has called. So a returner puts off its knock
// only if a neighbor with a lower id has that seed too. It still knocks soon enough for the fleets to merge within 30 s.

const (
	// The returners of a fleet of over largeFleet could fill a seed's link.
	largeFleet = 1024
	// peersFirst is how long remembered peers get before the seeds are tried.
	peersFirst = 1500 * time.Millisecond
	// A crowd spreads its first knocks over spreadEach for each gateway of the fleet, and over longestSpread at most.
	spreadEach, longestSpread = 2 * time.Millisecond, 20 * time.Second
	// With crowdFellows among its neighbors, a gateway has not returned alone.
	crowdFellows = 2
	// mostNamedSeeds are named to one of them.
	mostNamedSeeds = 16
)

func (k *candidate) fingerprint() uint16 { return uint16(base.Fingerprint(k.Pointer)) }

// Accompany names this gateway's seeds to a neighbor with a higher id, while both are on their way back into a large fleet.
func (ks *Knocks) Accompany(n *overlay.Neighbor) {
	if ks.self.Joined || !n.Joining || n.ID < ks.self.ID || !ks.remembersLargeFleet() {
		return
	}
	var m wire.Knocking
	for _, k := range ks.candidates.seeds[:min(len(ks.candidates.seeds), mostNamedSeeds)] {
		m.Seeds = append(m.Seeds, k.fingerprint())
	}
	if len(m.Seeds) > 0 {
		ks.port.Put(&m)
	}
}

// OnKnocking takes that in.
func (ks *Knocks) OnKnocking(m *wire.Knocking) {
	for _, k := range ks.candidates.seeds {
		k.common = k.common || slices.Contains(m.Seeds, k.fingerprint())
	}
}

// NotePlace says whether all in range hold this gateway.
func (ks *Knocks) NotePlace(placed bool) { ks.candidates.placed = placed }

func (ks *Knocks) remembersLargeFleet() bool { return ks.self.Listed > largeFleet && !ks.Novice() }

// putsOff reports whether a seed has yet to be knocked on, by a gateway that remembers a large fleet and some peers in it.
func (ks *Knocks) putsOff(seed *candidate) bool {
	untried := seed.stretch == 0 && seed.wait == 0
	hasPeers := len(ks.candidates.active)+len(ks.table.Neighbors) > 0
	return untried && hasPeers && ks.remembersLargeFleet()
}

// knocksInCrowd reports whether this knock is one of thousands. It then leaves out the fleet's name, which is half of its size.
// A seed of another fleet asks for that when an acknowledged stranger calls, and a silent one gets it with the next knock.
func (ks *Knocks) knocksInCrowd(seed *candidate) bool {
	return ks.self.Joined && ks.putsOff(seed) && seed.common && ks.inCrowd()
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
	switch {
	case !seed.common && ks.candidates.placed:
		return min(at, ks.self.Now) // its join waits for the answer
	case !seed.common || !ks.inCrowd():
		return at
	}
	spread := min(base.Time(ks.self.Listed)*spreadEach, longestSpread)
	joinTakes := spread / 4 // until then, its knock would be twice as long
	return at + joinTakes + base.Time(uint64(ks.self.Bits)%uint64(spread-joinTakes))
}
