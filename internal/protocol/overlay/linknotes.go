package overlay

import "fernmoor.example/fernmoor/internal/protocol/base"

// LinkNotes are the word of poor links that has passed between this gateway and a neighbor. Package detector keeps them.
type LinkNotes struct {
	// Remeasured is the last slow round trip that was measured again.
	Remeasured base.Time
	// ToldSlowest is the Slowest of the last Sync that it was sent.
	ToldSlowest uint8
	// ToldSlack is the slack that it was last told of.
	ToldSlack uint8
	// ToldCaveats are those that it was told of, and that have not been taken back.
	ToldCaveats Caveats
}

// Caveats is a set of the kinds of trouble that a gateway can say its link has.
type Caveats uint8
