package safety

import "time"

// The lease of a named veto.
const (
	// VetoEvery is how often it is renewed while its cause lasts.
	VetoEvery = 1500 * time.Millisecond
	// VetoLasts outlasts a lost renewal, a fade of the gateway or of the one that reaches it, and the tolls of a few hops.
	VetoLasts = 2*VetoEvery + LongestSilence + 1500*time.Millisecond
	// LongestVeto is the lease from a gateway whose link is so full that it may fall silent itself.
	LongestVeto = Patience
)
