package door

import "sync/atomic"

// Tally counts what the clients of one gateway have got, at all its doors. Each request is in one count at most.
type Tally struct {
	Found, NotFound, Complete, Retry atomic.Uint64
	// Refused were turned away at once, for want of budget or memory.
	Refused atomic.Uint64
}
