package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// RosterNotes are what is known of a neighbor's roster. Package roster keeps them.
type RosterNotes struct {
	// Compared: its roster has matched this gateway's, or been pulled, or it was joining. Foreign: none of that, and it has shown no digest.
	Compared, Foreign bool
	// Withholds is from its last Standing.
	Withholds bool
	// UnlistedAt is when it was first found missing from this gateway's roster, and UnheededAt when it last left a bulletin or a pull unanswered. Zero is never.
	UnlistedAt, UnheededAt base.Time
}
