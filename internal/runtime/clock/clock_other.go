//go:build !linux

package clock

import "time"

// sinceBoot is not known here, so Now makes no correction.
func sinceBoot() time.Duration { return 0 }

// runTime is not known, so every lag is taken for the worst kind.
func runTime() time.Duration { return 0 }

// Boot is not known either.
func Boot() uint32 { return 0 }
