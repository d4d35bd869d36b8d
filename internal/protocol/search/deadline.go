package search

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A refusal waits for the processor leavingTurns times: to be found due, to be handed over, and to be written.
	leavingTurns = 3
	// Shorter attempts mean more of them, so that takes one part of a timeout in leadShare at most, and no more than longestLead.
	leadShare, longestLead = 8, 400 * time.Millisecond
)

// endOf returns when a wait is given up. A gateway that lags does that early for its clients, so that they hear of it by their deadlines.
// The lag may have begun after they came.
func (p parts) endOf(s *search, w *waiter) base.Time {
	if s.role != origin || p.Self.Lag == 0 {
		return w.deadline
	}
	lead := min(leavingTurns*p.Self.SteadyLag(), (w.deadline-w.since)/leadShare, longestLead)
	return w.deadline - max(lead, 0) // junk must not put a deadline off
}
