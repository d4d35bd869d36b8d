package pacer

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// Packets keep to a rate if onTime of the last cadencePackets are read within cadenceSlip, of their mean gap, of when that rate would bring them.
// Those of many senders all but never do so by chance. The rest may have waited for a processor.
const cadencePackets, onTime, cadenceSlip = 48, 38, 0.45

// cadence reads the rate of a downlink that is full, which hardly a car of a train gets through.
// Such a link is never idle, so each packet follows the last by just the time that its bytes take. Junk in it is soon overwritten.
type cadence struct {
	// arrivals is a ring, with the oldest at next.
	arrivals [cadencePackets]arrival
	next     uint8
}

// arrival has a packet's time in microseconds, and the bytes up to its end. Both wrap round.
type arrival struct{ at, bytes uint32 }

func (c *cadence) nth(i uint8) *arrival { return &c.arrivals[(c.next+i)%cadencePackets] }

// note takes in a packet.
func (c *cadence) note(now base.Time, bytes int) {
	*c.nth(0) = arrival{uint32(now.Microseconds()), c.nth(cadencePackets-1).bytes + uint32(bytes)}
	c.next = (c.next + 1) % cadencePackets
}

// rate returns the one that the last packets have kept to, or zero.
func (c *cadence) rate() float64 {
	since := func(i uint8) (seconds, bytes float64) {
		return float64(c.nth(i).at-c.nth(0).at) / 1e6, float64(c.nth(i).bytes - c.nth(0).bytes)
	}
	lasted, all := since(cadencePackets - 1)
	kept := 0
	for i := range uint8(cadencePackets) {
		if seconds, bytes := since(i); math.Abs(seconds-lasted*bytes/all) < cadenceSlip*lasted/cadencePackets {
			kept++
		}
	}
	if kept < onTime {
		return 0
	}
	return all / lasted
}

// followCadence takes the rate at which packets arrive for the link's, if they keep to one and echoes have waited in a queue.
// A deep queue has its own rule, since it must first drain.
func (p *Pacer) followCadence(bytes int) {
	now, c := p.self.Now, &p.capacity
	if p.cadence.note(now, bytes); p.jam.queued == 0 || c.stated > 0 || p.queue.unmeasured || p.queue.restAt < now+queueDepth/2 {
		return
	}
	rate := p.cadence.rate()
	if rate < slowestLink || rate >= min(fastShare*c.most, overfill*c.rate()) { // or the uplink is the narrower
		return
	}
	// It stands in for a train, which would only add to the queue.
	c.train, c.gap, c.easyAt, c.leavesAt = train{leftAt: now}, troubleGap, now, base.Never
	c.roundTrip = p.RoundTrip()
	if math.Abs(rate-c.rate()) > steadyShare*rate {
		c.keep(rate)
		p.jam.ceiling, p.jam.points = 0, 0
		p.self.Notice(base.Event{Kind: base.EventRateChanged})
	}
}
