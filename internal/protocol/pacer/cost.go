package pacer

import "fernmoor.example/fernmoor/internal/protocol/base"

// rollCall is about how many gateways a feeder has.
const rollCall = 32

// Takes is how long the budget and the link need for so many queries or reports.
func (p *Pacer) Takes(datagrams int) base.Time {
	return p.self.Round * base.Time(datagrams) / base.Time(p.Budget())
}

// Backlog is how long a query that is posted now would wait.
func (p *Pacer) Backlog() base.Time { return p.Takes(p.Waiting(Notices) + p.Waiting(Queries)) }

// Cost is how long this gateway would take to ask each member of a feeder for its word. That one
// figure covers a long path, a narrow link and a small budget, and decides who does a search's work.
func (p *Pacer) Cost() base.Time {
	sending := p.Takes(rollCall) + p.Backlog()
	if p.Flooded() {
		sending *= 2
	}
	return p.RoundTrip() + sending
}

// FarCheaper reports whether work is worth handing from a gateway with one cost to a gateway with another, though that takes a leg more.
func FarCheaper(cost, than base.Time) bool { return 3*cost/2+base.SlowRoundTrip < than }
