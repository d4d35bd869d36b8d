package watch

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// limiter holds a stream of datagrams to half of the budget and of the link. Up to a round may be saved.
type limiter struct{ opensAt base.Time }

// post sends a datagram. While lookups are queuing it goes ahead of them, and counts four times.
// It never waits for that queue to empty: watchers that get no answer would keep it full.
func (l *limiter) post(p *Parts, to netip.AddrPort, message wire.Message) {
	lane, cost := pacer.Queries, p.Pacer.Takes(2)
	if p.Pacer.Waiting(pacer.Queries) > p.Pacer.Budget()/2 {
		lane, cost = pacer.Notices, 4*cost
	}
	l.opensAt = max(l.opensAt, p.Self.Now-p.Self.Round) + cost
	p.Pacer.Post(lane, to, message)
}
