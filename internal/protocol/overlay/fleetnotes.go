package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// FleetNotes are what a neighbor has said of how its fleet was founded, and of its size. Packages join and census keep them.
type FleetNotes struct {
	// Rested: it has said that it and all who report to it are ready to found a fleet.
	// Fellow: it has been Joining at some time since it became a neighbor.
	Rested, Fellow bool
	// Adrift: it has said that its fleet was founded without all of some gateway's seeds.
	Adrift bool
	// Apart is its word that the fleet was founded without one seed.
	Apart base.Checked[Apart]
	// Twinned: it has said that another gateway runs with its id.
	Twinned bool
	// Vote is its word on the size of a fleet of which it reaches about half, or less.
	Vote base.Checked[uint8]
}

// Apart says whose seed that is: the speaker's own, or a neighbor's.
type Apart struct{ Own, Near bool }
