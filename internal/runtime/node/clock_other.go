//go:build !linux

package node

import "time"

// sinceBoot is not known here, so clock makes no correction.
func sinceBoot() time.Duration { return 0 }
