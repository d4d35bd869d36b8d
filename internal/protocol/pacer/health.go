package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// linkBytesPerDatagram is the link that each datagram of the budget is sized for.
const linkBytesPerDatagram = base.DefaultRoundBytes * 5 / 4 / base.DefaultBudget

// beliefLasts is how long after the link was last seen to queue lookups still plan for a slow one.
// They would otherwise never send enough to show that a belief is wrong.
const beliefLasts = 15 * time.Second

// OnSlowLink reports whether the link has lately been seen to carry less than the budget.
func (p *Pacer) OnSlowLink() bool {
	return p.Budget() < p.self.Budget && (p.self.Now-p.gate.link.queuedAt).Abs() < beliefLasts
}

// LinkBytes is what lookups take the link to carry in a round.
func (p *Pacer) LinkBytes() int {
	if p.OnSlowLink() {
		return p.gate.linkBytes()
	}
	return p.self.Budget * linkBytesPerDatagram
}

// Capacity is the budget that such a link bears, in datagrams a round.
func (p *Pacer) Capacity() float64 { return float64(p.LinkBytes()) / linkBytesPerDatagram }

// Budgets returns a rate of datagrams as a multiple of the capacity.
func (p *Pacer) Budgets(r *base.Rate) float64 {
	return r.LevelAt(p.self.Now) * float64(p.self.Round) / float64(base.RateMemory) / p.Capacity()
}

// Interval returns the time between events that cost some datagrams each, if they are to take some budgets in all.
func (p *Pacer) Interval(datagrams, budgets float64) base.Time {
	return base.Time(float64(p.self.Round) * datagrams / (budgets * p.Capacity()))
}

// Slowed reports whether the uplink is believed to carry less than the budget.
func (p *Pacer) Slowed() bool { return p.gate.link.slowed() }

// AirTime is how long the uplink is believed to take over so many bytes.
func (p *Pacer) AirTime(bytes int) base.Time { return p.gate.airTime(bytes) }

// Budget is how many datagrams a round may hold: those configured, or fewer if the link is too slow for them.
func (p *Pacer) Budget() int { return p.gate.budget() }

// MeterInbound counts a datagram that has arrived, and reports whether the link is so full that it must be dropping others.
func (p *Pacer) MeterInbound(bytes int) (full bool) { return p.gate.link.receive(p.self.Now, bytes) }

// NoteFlood notes that the link is full, in either direction.
func (p *Pacer) NoteFlood() { p.floodedUntil = p.self.Now + time.Second }

// Flooded reports whether the link was full within the last second.
func (p *Pacer) Flooded() bool { return p.self.Now < p.floodedUntil }

// Distrusted reports whether a late wake-up has lately spoiled measured times.
func (p *Pacer) Distrusted() bool { return p.self.Now < p.distrustUntil }

// WokeLate drops what was measured while this gateway was not listening.
func (p *Pacer) WokeLate(late base.Time) {
	if late > base.LateWake {
		p.distrustUntil = p.self.Now + base.MinSilence
	}
	// What waited for the processor would pass for a slow link, and a gateway that then holds back is taken for dead.
	p.forgetLags()
	if late < base.Stall {
		// On a starved machine retries are not late answers' cure but their cause.
		p.deviation = max(p.deviation, late/2)
	}
}
