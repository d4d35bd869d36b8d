package safety

import "time"

// Unfounded is how long a gateway keeps its place among the unacknowledged before it founds a fleet without word that all are at rest.
// That word never comes past a gateway that is stuck, or while newcomers keep arriving. It outlasts the wait for a dead seed,
// the founder's own wait, and the way up and down the tree. repair is the gateway's [Link.Repair].
func Unfounded(repair time.Duration) time.Duration { return Patience + 2*repair }
