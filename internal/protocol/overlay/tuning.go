package overlay

import "time"

// These constants tune one gateway, and its caps apply on insertion. Gateways that differ in them still work together.
const (
	// LazyView is how long a changed view may wait for a neighbor that it is no news to.
	LazyView = 700 * time.Millisecond
	maxHints = 1 << 15
	// maxSlots is more than SKIP+ gives any gateway neighbors.
	maxSlots     = 2048
	maxReferrals = 32
)
