package peer

import "fernmoor.example/fernmoor/internal/protocol/base"

// Conditions are what the observer knows of itself.
type Conditions struct {
	Now  base.Time
	Link *OwnLink
	// Loss is the share of its last few tries that living peers left unanswered, and UsualLoss that of some hundreds.
	Loss, UsualLoss float64
	// Typical is the mean round trip of late, and Usual how long it waits for an echo from a peer that it knows nothing of.
	Typical, Usual base.Time
	// Lag is how long its work waits for the processor.
	Lag       base.Time
	Shortages Shortages
	Onsets    Onsets
	// Overrun: its turns are cut short, so echoes may be dropped unread.
	Overrun bool
	// Suspects is how many it has.
	Suspects int
	// Flooded: its link is full. Storm: many have failed together. Hemmed: only one or two still answer, so it may be behind a block itself.
	Flooded, Storm, Hemmed bool
	// Narrow: its own link has been jammed. Jams counts those that are so now, of its own and its neighbors'.
	Narrow bool
	Jams   int
	// Detour is the round trip of the slowest gateway that may be the only way to a suspect, or zero while there are many ways.
	Detour base.Time
}
