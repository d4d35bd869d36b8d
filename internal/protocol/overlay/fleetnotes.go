package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// FleetNotes are what a neighbor has said of how its fleet was founded, and of its size. Packages join and census keep them.
type FleetNotes struct {
	// Rested: it has said that it and all who report to it are ready to found a fleet.
	// Fellow: it has been Joining at some time since it became a neighbor.
	Rested, Fellow bool
	// Apart: it has said that its fleet was founded without one of its seeds. Adrift: or without all of some gateway's.
	// NearApart: it has said that of a neighbor.
	Apart, NearApart, Adrift bool
	// Twinned: it has said that another gateway runs with its id.
	Twinned bool
	// Vote is its word on the size of a fleet of which it reaches about half, or less.
	Vote base.Checked[uint8]
}
