package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// pace holds a stream of datagrams to a part of the budget, and back while lookups are queuing.
type pace struct {
	// spentUntil is when the datagrams so far are paid for. Up to a round may be saved.
	spentUntil base.Time
}

func (p *pace) opensAt(parts *Parts) base.Time {
	now := parts.Self.Now
	if parts.Pacer.Waiting(pacer.Queries) > parts.Self.Budget/2 {
		return max(p.spentUntil, now+parts.Self.Round/4)
	}
	return p.spentUntil
}

// take reports whether one more datagram may be posted now, and charges it if so.
func (p *pace) take(parts *Parts, load float64) bool {
	now := parts.Self.Now
	if p.opensAt(parts) > now {
		return false
	}
	p.spentUntil = max(p.spentUntil, now-parts.Self.Round) + parts.Pacer.Interval(1, load)
	return true
}

func (p *pace) audit(now base.Time) { p.spentUntil = min(p.spentUntil, now+base.MinSilence) }
