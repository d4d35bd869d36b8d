package gateway

import "time"

// Gateways that differ in these constants still work together,
// but the hold-down must stay long against everyone's detection time.
const (
	// minSleep keeps a driver from spinning on deadlines that lie close together.
	minSleep = time.Millisecond
	// auditEvery is how often derived state is derived again.
	// Junk may last that long, and must be repaired within the 30 s after which lookups have to be right.
	auditEvery = 8 * time.Second

	// holdDown is how long both ends of a gap must be locally stable before they
	// may vouch for it without having inherited it. It must outlast the time that
	// a survivor inside the gap needs to notice its loss and reach one of them.
	holdDown = 4 * time.Second
)
