package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A queue is filling once round trips have grown climbSteps times by climbStep, which is more than jitter adds,
	// and the last has waited fillingDelay.
	climbSteps, climbStep, fillingDelay = 2, 300 * time.Millisecond, time.Second
	// A full link delivers the same to within steadyShare. One with room follows its senders.
	steadyShare = 0.05
)

// climb sees a deep queue while it fills. Echoes soon become too few and too late to tell, and each second lost takes several to drain.
// Junk in it lasts until an echo finds the link calm.
type climb struct {
	// took is the round trip at the last step, and in what was arriving then.
	took  base.Time
	in    float64
	steps uint8
}

// note takes in a round trip, and reports whether those have kept growing while a busy link delivered no more and no less.
func (c *climb) note(took base.Time, in float64, busy bool) bool {
	switch steady := busy && math.Abs(in-c.in) <= steadyShare*in; {
	case !steady || took < c.took:
		*c = climb{took, in, 0}
	case took >= c.took+climbStep:
		*c = climb{took, in, min(c.steps, climbSteps-1) + 1}
	}
	return c.steps == climbSteps
}
