package detector

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Describe has a Sync say what its receiver should allow for.
func (o *Own) Describe(m *wire.Sync) {
	o.link.ForgetJunk(o.self.Now) // this may be its last word
	m.Flooded, m.Fragile, m.Slack = o.pacer.Flooded(), o.pacer.Fragile(), inUnits(o.slack())
	m.Returned = o.Returned()
	o.describeLag(m)
	if o.pacer.Lossy() {
		m.Loss = uint8(100 * o.pacer.Loss())
	}
	m.Steady, m.SteadyWays = o.Steady, o.SteadyWays()
	if cost := o.pacer.Cost(); cost >= 2*base.UsualCost {
		m.Cost = inUnits(cost)
	}
	m.Deaf = o.unansweredAt < o.self.Now-safety.Deaf-o.link.Delay()-o.self.Lag && slices.ContainsFunc(o.table.Neighbors, (*overlay.Neighbor).Doubted)
}

// Returned reports whether this gateway's own silence explains why others have just missed it.
// A block may begin during a fade, and would hide far neighbors. So unless that was an outage, some on each side must have echoed since.
func (o *Own) Returned() bool {
	const farthest, outage = 3, safety.LongestSilence + base.AdjacentEvery
	endedAt, silentFor := o.pacer.LastFade()
	if (o.self.Now - endedAt).Abs() >= safety.VetoLasts {
		return false
	}
	all, far := o.table.Neighbors, min(farthest, len(o.table.Neighbors))
	echoed := func(n *overlay.Neighbor) bool { return n.DirectAt >= endedAt }
	return silentFor > outage || slices.ContainsFunc(all[:far], echoed) && slices.ContainsFunc(all[len(all)-far:], echoed)
}

// statedDelay leaves out a delay that no peer need be warned of.
func (o *Own) statedDelay() base.Time {
	if delay := o.link.Delay(); delay >= notableDelay {
		return delay
	}
	return 0
}

func (o *Own) slack() base.Time { return o.backlog() + o.statedDelay() }

func inUnits(period base.Time) uint8 { return uint8(min(period/wire.SlackUnit, math.MaxUint8)) }

// SetSteady tells the neighbors of a change, since their verdicts go by it.
func (o *Own) SetSteady(steady bool) {
	if o.Steady != steady {
		o.Steady = steady
		o.probeAll(func(*overlay.Neighbor) bool { return true })
	}
}

// SteadyWays reports whether this gateway and all its neighbors are steady.
func (o *Own) SteadyWays() bool { return o.Steady && !slices.ContainsFunc(o.table.Neighbors, unsteady) }

// unsteady reports whether ARP may lengthen a neighbor's fades. One that does not hold this gateway yet has not said, and is no way to it.
func unsteady(n *overlay.Neighbor) bool { return !n.Steady() && n.Mutual() }

// Slowest tells a neighbor how long to wait for word through the slowest of the others, which may be the only one to reach this gateway.
func (o *Own) Slowest(told *overlay.Neighbor) uint8 {
	var slack base.Time
	for _, n := range o.table.Neighbors {
		if n == told || n.PresumedDead() {
			continue
		}
		slack = max(slack, AsWitness(n))
		if o.Ways().Few() && n.RoundTrip() > o.link.Delay()*3/2+slowerBy {
			slack = max(slack, n.RoundTrip()) // it matters here even if it is too little for that one to state
		}
	}
	return inUnits(slack)
}

// OnlyLagSlows reports whether no neighbor is a slow witness for its link. In a small fleet each may be the only way, so that is not asked.
func (o *Own) OnlyLagSlows() bool {
	slow := func(n *overlay.Neighbor) bool {
		return AsLink(n) >= safety.UsualRoundTrip/2 && !n.Lagging() && !n.PresumedDead()
	}
	return !o.Ways().Few() && !slices.ContainsFunc(o.table.Neighbors, slow)
}

// AsWitness is the round trip to allow a neighbor if it is the only way to this gateway.
// Word through one that is short of CPU takes two of its turns.
func AsWitness(n *overlay.Neighbor) base.Time {
	if 2*n.Shortage().Lag >= safety.LongestFade {
		return max(n.Slack(), safety.CrowdedRelay)
	}
	return AsLink(n)
}

// AsLink is the part of that for its link. A narrow one is quick while it idles, but then has the calls of all the accusers to carry.
func AsLink(n *overlay.Neighbor) base.Time {
	if n.Slowed && n.Cost() > base.UsualCost { // one low reading of a good link does not count
		return max(n.Slack(), safety.CrowdedRelay)
	}
	return n.Slack()
}

// NoteFlood notes that the link is full, in either direction, and has the neighbors told if that lasts.
func (o *Own) NoteFlood() {
	if !o.pacer.Flooded() {
		o.excuseAt = o.self.Now + o.pacer.Timeout(0) // a burst is over by then
	}
	o.pacer.NoteFlood()
	if o.self.Now < o.excuseAt {
		return
	}
	// Their probes may not be getting through, so they are told why, with a small part of the uplink.
	every := min(max(time.Second/2, o.pacer.AirTime(4*pacer.SmallPacket*len(o.table.Neighbors))), safety.FloodExcuse)
	every = max(every, 2*o.slack())
	o.excuseAt = o.self.Now + every
	for _, n := range o.table.Neighbors {
		if !n.Lag.Recent(o.self.Now, every/2) {
			n.TellAt = min(n.TellAt, o.self.Now+base.Time(o.self.Random.Int64N(int64(every))))
		}
	}
	o.self.RepairSoon()
}
