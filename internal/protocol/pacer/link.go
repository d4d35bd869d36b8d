package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// linkBytesPerDatagram is the link that each datagram of the budget is sized for: a quarter more than it may fill.
const linkBytesPerDatagram = base.DefaultRoundBytes * 5 / 4 / base.DefaultBudget

const (
	// quietLoad is the traffic, in bytes a second, that cannot queue on any link of its own that the promises cover.
	quietLoad = 4000
	// Traffic above testedShare of a rate puts it to the test.
	testedShare = 0.6
	// usedShare of a slow link is planned with, which leaves room for what is not paced.
	usedShare = 0.9
	// A downlink is full when it delivers fullShare of its rate, and an uplink when it is given overrunShare.
	fullShare, overrunShare = 0.9, 1.25
	// A full link still delivers. One that brings nothing for fadeGap, while fadeSyncs go out, has faded.
	fadeGap, fadeSyncs = 700 * time.Millisecond, 32
)

// Link is all that is estimated of a gateway's own link.
type Link struct {
	// Rate is what it is taken to carry, in bytes a second. It is at most what the budget is sized for.
	Rate float64
	// RoundTrip is the mean over all peers, and Loss the share of tries that living neighbors leave unanswered.
	RoundTrip base.Time
	Loss      float64
	// Pressure is 1 or more while the link is so full that it must be dropping datagrams.
	Pressure float64
}

// Link returns the estimates of the link.
func (p *Pacer) Link() Link {
	return Link{Rate: p.rate(), RoundTrip: p.RoundTrip(), Loss: p.loss, Pressure: p.pressure()}
}

func load(traffic *base.Rate, now base.Time) float64 {
	return traffic.LevelAt(now) / base.RateMemory.Seconds()
}

// traffic is the load in the busier direction.
func (p *Pacer) traffic() float64 {
	return max(load(&p.sent, p.self.Now), load(&p.received, p.self.Now))
}

// inboundShare is how much of the link's rate is arriving.
func (p *Pacer) inboundShare() float64 { return load(&p.received, p.self.Now) / p.capacity.rate() }

// rate is what may be sent, in bytes a second.
func (p *Pacer) rate() float64 {
	if p.capacity.slow() {
		return p.jam.limit(usedShare * p.capacity.rate())
	}
	return p.jam.limit(p.capacity.rate())
}

// lookupRate is what lookups may use.
func (p *Pacer) lookupRate() float64 {
	if p.Shared() {
		return max(p.rate(), sharedLookupRate)
	}
	return p.rate()
}

// pressure is 1 where the link is full, and a jammed one is at any load.
func (p *Pacer) pressure() float64 {
	if p.jam.full(p.self.Now) {
		return 1
	}
	return max(p.inboundShare()/fullShare, load(&p.sent, p.self.Now)/p.capacity.rate()/overrunShare)
}

// AirTime is how long the uplink takes over so many bytes.
func (p *Pacer) AirTime(bytes int) base.Time { return airTime(bytes, p.rate()) }

func airTime(bytes int, rate float64) base.Time {
	return base.Time(float64(bytes) / rate * float64(time.Second))
}

// LinkBytes is what the link carries in a round.
func (p *Pacer) LinkBytes() int { return max(1, int(p.rate()*p.self.Round.Seconds()+0.5)) }

// Budget is how many small datagrams a round may hold: those configured, or fewer if the link is too slow for them.
func (p *Pacer) Budget() int {
	return min(max(int(p.lookupRate()*p.self.Round.Seconds()+0.5)/SmallPacket, base.MinBudget/2), p.self.Budget)
}

// MeterInbound counts a datagram that has arrived, and reports whether the link is so full that it must be dropping others.
func (p *Pacer) MeterInbound(bytes int) (full bool) {
	if p.self.Now-p.received.At >= fadeGap && p.unanswered >= fadeSyncs {
		p.fadedAt, p.silentFor = p.self.Now, p.self.Now-p.received.At
	}
	p.unanswered = 0
	p.followCadence(bytes + packetOverhead)
	p.queue.receive(p.self.Now, bytes+packetOverhead)
	p.received.Add(p.self.Now, float64(bytes+packetOverhead))
	return p.pressure() >= 1
}

// ReceivedAt is when the link last brought a datagram.
func (p *Pacer) ReceivedAt() base.Time { return min(p.received.At, p.self.Now) }

// FadedWithin reports whether a fade of this link has ended within a period.
func (p *Pacer) FadedWithin(period base.Time) bool { return p.self.Now-p.fadedAt < period }

// LastFade returns when this link last came back, and how long it had brought nothing.
func (p *Pacer) LastFade() (endedAt, silentFor base.Time) { return p.fadedAt, p.silentFor }

// NoteFlood notes that the link is full, in either direction.
func (p *Pacer) NoteFlood() { p.floodedUntil = p.self.Now + time.Second }

// WokeLate discounts what was measured while this gateway was not listening.
func (p *Pacer) WokeLate(late base.Time) {
	if late < safety.Stall {
		// On a starved machine retries are not late answers' cure but their cause.
		p.deviation = max(p.deviation, late/2)
	}
}
