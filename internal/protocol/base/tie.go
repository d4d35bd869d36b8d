package base

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Tie is a gateway of a new site that has not reached a seed, behind which the real fleet may run. While it is off, only the others' disks know that.
type Tie struct {
	Known bool
	ID    skipplus.ID
	// Turn is that of its word that it has reached none of its seeds, or zero if it has reached some.
	Turn uint8
}
