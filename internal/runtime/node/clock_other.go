//go:build !linux

package node

import "time"

// sinceBoot is not known here, so Clock makes no correction.
func sinceBoot() time.Duration { return 0 }

// runTime is not known, so every lag is taken for the worst kind.
func runTime() time.Duration { return 0 }

// bootNumber is not known either.
func bootNumber() uint32 { return 0 }
