package pacer

import "fernmoor.example/fernmoor/internal/protocol/base"

// Takes is how long the budget and the link need for so many queries or reports.
func (p *Pacer) Takes(datagrams int) base.Time {
	return p.self.Round * base.Time(datagrams) / base.Time(p.Budget())
}

// Backlog is how long a query that is posted now would wait.
func (p *Pacer) Backlog() base.Time { return p.Takes(p.Waiting(Notices) + p.Waiting(Queries)) }

// FarCheaper reports whether work is worth handing from a gateway with one cost to a gateway with another, though that takes a leg more.
func FarCheaper(cost, than base.Time) bool { return 3*cost/2+base.SlowRoundTrip < than }
