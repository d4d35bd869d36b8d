package safety

import "time"

// The lease of a named veto.
const (
	// VetoEvery is how often it is renewed while its cause lasts.
	VetoEvery = 1500 * time.Millisecond
	// VetoLasts outlasts two renewals that loss or a fade has swallowed, and a few hops.
	VetoLasts = 3*VetoEvery + 500*time.Millisecond
	// YoungHole is how long the first word of a wall holds, and how far back it reaches. It just outlasts a renewal.
	YoungHole = VetoEvery + 250*time.Millisecond
	// LongestVeto is what that grows to while a gateway stays out of reach. By then the bridge may be too full to renew it in time.
	LongestVeto = Patience
)
