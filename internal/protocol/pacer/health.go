package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// linkBytesPerDatagram is the link that each datagram of the budget is sized for: a quarter more than it may fill.
const linkBytesPerDatagram = base.DefaultRoundBytes * 5 / 4 / base.DefaultBudget

// Link returns the estimates of the link. The other methods of this file are readings of them.
func (p *Pacer) Link() Link {
	return Link{Rate: p.rate(), RoundTrip: p.RoundTrip(), Loss: p.loss, Pressure: p.pressure(p.self.Now)}
}

// OnSlowLink reports whether the link carries less than the budget, and is too busy just now for datagrams that are not needed.
func (p *Pacer) OnSlowLink() bool {
	return (p.Slowed() || p.down.slow()) && (p.Flooded() || p.pressure(p.self.Now) > 0.5)
}

// Slowed reports whether the uplink carries less than the budget, and so sets the pace.
func (p *Pacer) Slowed() bool { return p.up.slow() || p.Narrow() }

// AirTime is how long the uplink takes over so many bytes.
func (p *Pacer) AirTime(bytes int) base.Time { return p.airTime(bytes) }

// LinkBytes is what the link carries in a round.
func (p *Pacer) LinkBytes() int { return max(1, int(p.rate()*p.self.Round.Seconds()+0.5)) }

// Capacity is the budget that such a link bears, in datagrams a round.
func (p *Pacer) Capacity() float64 { return float64(p.LinkBytes()) / linkBytesPerDatagram }

// Budget is how many small datagrams a round may hold: those configured, or fewer if the link is too slow for them.
func (p *Pacer) Budget() int {
	return min(max(p.LinkBytes()/SmallPacket, base.MinBudget/2), p.self.Budget)
}

// Budgets returns a rate of datagrams as a multiple of the capacity.
func (p *Pacer) Budgets(r *base.Rate) float64 {
	return load(r, p.self.Now) * p.self.Round.Seconds() / p.Capacity()
}

// Interval returns the time between events that cost some datagrams each, if they are to take some budgets in all.
func (p *Pacer) Interval(datagrams, budgets float64) base.Time {
	return base.Time(float64(p.self.Round) * datagrams / (budgets * p.Capacity()))
}

// WantsSample reports that some neighbor should be probed for a reading of the link, since lookups bring none.
// Those probes take no more of a small budget than one datagram a round does of the default.
func (p *Pacer) WantsSample() bool {
	return (p.self.Now-p.sampledAt).Abs() >= p.self.Round*base.DefaultBudget/base.Time(p.self.Budget) && p.wantsSample(p.self.Now)
}

// MeterInbound counts a datagram that has arrived, and reports whether the link is so full that it must be dropping others.
func (p *Pacer) MeterInbound(bytes int) (full bool) {
	p.noteArrival(p.self.Now)
	p.received.Add(p.self.Now, float64(bytes+packetOverhead))
	return p.pressure(p.self.Now) >= 1
}

// NoteFlood notes that the link is full, in either direction.
func (p *Pacer) NoteFlood() { p.floodedUntil = p.self.Now + time.Second }

// Flooded reports whether the link was full within the last second.
func (p *Pacer) Flooded() bool { return p.self.Now < p.floodedUntil }

// Distrusted reports whether a late wake-up has lately spoiled measured times.
func (p *Pacer) Distrusted() bool { return p.self.Now < p.distrustUntil }

// WokeLate discounts what was measured while this gateway was not listening.
func (p *Pacer) WokeLate(late base.Time) {
	if late > base.LateWake {
		p.distrustUntil = p.self.Now + base.MinSilence
	}
	p.wokeLate(late)
}
