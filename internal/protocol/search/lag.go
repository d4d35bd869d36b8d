package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// lastCallTakes is how long a silent gateway gets to answer its last call. That has this gateway's lag in it only once,
// since a late turn reads the socket first. The several turns that space a retry would outlast a client's patience.
func (w waits) lastCallTakes(s *search) base.Time {
	return max(w.Tenure.Link().LastCall(), w.PromptReplyTakes(), s.roundTrip*5/4)
}

// varyLateRetry sends a client's retry by another way. At an origin that is far behind, each attempt has time for one try, and all would meet the same dead hop.
func (a *asker) varyLateRetry(s *search, q *wire.Query) {
	if a.Self.Starved() && a.lastExpiry(s.want) != nil {
		q.Copy, q.Doubt = q.Copy+uint8(s.number%known.MaxKin), true
	}
}
