package detector

import (
	"math"

	"cmp"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Probe challenges a neighbor now, unless that is under way. One that is slow to answer and has just been heard is spared a while.
func (d *Detector) Probe(n *overlay.Neighbor) {
	if !n.Challenge.Open() {
		n.ProbeAt = min(n.ProbeAt, max(d.self.Now, min(n.HeardAt, d.self.Now)+rest(n)))
		d.self.RepairSoon()
	}
}

// ProbeNow is Probe for what cannot wait, however slow the neighbor.
func (p parts) ProbeNow(n *overlay.Neighbor) {
	if !n.Challenge.Open() {
		n.ProbeAt = min(n.ProbeAt, p.self.Now)
		p.self.RepairSoon()
	}
}

// rest is the least time between probes of a neighbor. If all its neighbors kept to its slack, it could do nothing but echo.
func rest(n *overlay.Neighbor) base.Time {
	if n.Slack < slowLink || n.Slack > math.MaxUint8*wire.SlackUnit {
		return 0
	}
	return 2 * n.Slack
}

// Shun keeps queries from a neighbor that may be gone, until it has answered a probe.
func (d *Detector) Shun(n *overlay.Neighbor) {
	n.ShunnedUntil = d.self.Now + base.ShunFor
	d.Probe(n)
}

// SampleLink keeps readings coming while the link is in use, since lookups bring none.
func (d *Detector) SampleLink() {
	if len(d.table.Neighbors) > 0 && d.pacer.WantsSample() {
		d.Probe(d.table.Neighbors[d.self.Random.IntN(len(d.table.Neighbors))])
	}
}

// NextProbe is when to challenge a neighbor that has just been heard.
func (d *Detector) NextProbe(n *overlay.Neighbor) base.Time {
	if !n.InOrder() {
		n.Unrest = min(n.Unrest+1, 5)
		return d.self.Now + min(d.pacer.Timeout(n.EchoTakes())<<n.Unrest, max(base.AdjacentEvery, rest(n)))
	}
	n.Unrest = 0
	if n == d.table.Adjacent(base.SideOf(d.self.ID, n.ID)) {
		return d.self.Now + max(base.AdjacentEvery, n.Slack)
	}
	return d.self.Now + d.self.Jitter(d.sweepEvery())
}

// sweepEvery is how long a fault that nobody reports can last. It grows as the time allowed for repair does, with log² n.
func (p parts) sweepEvery() base.Time {
	// The estimate of n is rough, so the growth starts above the 1,000 for which SweepEvery is sized.
	const growsFrom = 1500
	scale := max(math.Log(p.table.FleetSize())/math.Log(growsFrom), 1)
	return base.Time(min(float64(base.SweepEvery)*scale*scale, float64(base.LongestSweep)))
}

// UrgentAt is when a probe is due that a verdict waits for, or never.
func UrgentAt(n *overlay.Neighbor) base.Time {
	if n.Doubted() || n.ProbeAt == base.LongAgo {
		return n.ProbeAt
	}
	return base.Never
}

// Try makes the Sync that is under way one more try of a neighbor.
func (d *Detector) Try(n *overlay.Neighbor, m *wire.Sync) {
	c := d.conditions()
	d.unansweredAt = min(d.unansweredAt, d.self.Now)
	m.Nonce, m.Suspected = d.self.Try(&n.Challenge), n.Doubted() || n.Reported
	n.ProbeAt = d.self.Now + max(n.Tried(&c), d.leastGap(n))
	if n.Challenge.Tries == n.DoubtTries(&c) {
		d.self.RepairSoon() // to prove the link
	}
}

// Steer picks the first hop of the Sync that is under way, if that is to a suspect.
func (d *Detector) Steer(n *overlay.Neighbor, m *wire.Sync) {
	switch {
	case !n.Doubted():
	case m.Nonce != 0 && n.Challenge.Tries <= base.TryMask:
		d.port.Via(d.wayTo(n, int(n.Challenge.Tries)))
	default:
		d.port.Via(d.wayTo(n, d.self.Random.Int()))
	}
}

// wayTo varies the first hop, since the direct way or a relay may be what has failed.
// An address that is not valid stands for the usual path.
func (d *Detector) wayTo(n *overlay.Neighbor, turn int) netip.AddrPort {
	relay := d.Helpers.provedRelay()
	return [...]netip.AddrPort{n.Address, cmp.Or(relay, n.Helper()), cmp.Or(n.Helper(), relay)}[turn%3]
}

// leastGap is the time between tries that the link allows. On a slow one, the tries of all
// neighbors together leave room for other repair, or those who wait for that would give this gateway up.
func (d *Detector) leastGap(n *overlay.Neighbor) (gap base.Time) {
	if !n.Doubted() && d.pacer.OnSlowLink() {
		gap = d.pacer.Timeout(0)
	}
	if !d.pacer.Slowed() {
		return gap
	}
	// Those that are still heard from go slowest, so that the silent can have all the tries of a verdict.
	heard := func(n *overlay.Neighbor) bool { return d.self.Now-n.HeardAt < base.MaxPatience/2 }
	open, cost, longest := 0, 2*pacer.SmallPacket, time.Second
	if heard(n) && d.pacer.Overflowing() {
		cost, longest = 2*cost, 3*longest
	}
	for _, other := range d.table.Neighbors {
		if other.Challenge.Tries > 1 && (heard(n) || !heard(other)) {
			open++
		}
	}
	return max(gap, min(d.pacer.AirTime(open*cost), longest))
}

// Close ends a challenge that has been echoed, and returns the round trip if it can be told.
func (d *Detector) Close(c *base.Challenge, m *wire.Sync, relayed bool) (roundTrip base.Time) {
	sentAt, number := c.FirstAt, uint8(m.Echo&base.TryMask)
	last := number == c.Tries-1 && number < base.TryMask
	if last {
		sentAt = c.LastAt
	}
	if took := d.self.Now - sentAt; (number == 0 || last) && pacer.Plausible(took) && c.Deaf <= base.LateWake {
		roundTrip = took
		d.link.Measured(d.self.Now, roundTrip)
		if !relayed && !d.slowerThanUs(m) {
			d.pacer.Observe(roundTrip)
		}
	}
	if !relayed {
		d.pacer.ObserveEcho(c, number, roundTrip, d.link.Delay())
	}
	d.noteEcho(sentAt, number > 0)
	*c = base.Challenge{}
	return roundTrip
}

// slowerThanUs reports whether a peer says that it is slow, so that its echoes tell nothing of other peers.
func (d *Detector) slowerThanUs(m *wire.Sync) bool {
	return base.Time(m.Slack)*wire.SlackUnit > max(d.link.Delay()*3/2, slowLink)
}

// Confirm notes that a neighbor has echoed.
func (d *Detector) Confirm(n *overlay.Neighbor, from *session.Sender, m *wire.Sync) {
	relayed := from.Via.IsValid()
	if relayed {
		d.Helpers.relay, d.Helpers.relayAt = from.Via, d.self.Now
	}
	// Tries that met a block, or another's trouble, are not this link's loss.
	if !relayed && !n.Reported && !d.slowerThanUs(m) {
		d.pacer.ObserveLoss(m.Echo & base.TryMask)
	}
	atLeast, atMost := d.self.Now-n.Challenge.LastAt, d.self.Now-n.Challenge.FirstAt
	if roundTrip := d.Close(&n.Challenge, m, relayed); roundTrip > 0 {
		n.Measured(roundTrip)
	} else if atLeast > 0 && pacer.Plausible(atMost) {
		n.Measured(max(cmp.Or(n.RoundTrip, atMost), atLeast))
	}
	if !n.Confirmed {
		d.rederiveBits(n)
	}
	n.Confirmed, n.EchoedAt = true, d.self.Now
	d.acquit(n)
	d.Helpers.answerAccusers(n)
	if !m.Flooded {
		d.Helpers.refute(n, d.statedDelay())
	}
	n.ProbeAt = d.NextProbe(n)
}

func (d *Detector) acquit(n *overlay.Neighbor) {
	presumed := n.PresumedDead()
	if n.Apply(peer.Answered); presumed {
		d.table.Reinstate(n)
	}
}

// LearnAddress notes where a peer has just reached this gateway. If that has changed, all neighbors must hear from there.
func (d *Detector) LearnAddress(address netip.AddrPort) {
	if !d.port.LearnAddress(address) {
		return
	}
	d.RaiseAlarm()
	for _, n := range d.table.Neighbors {
		if n.Doubted() {
			n.Retry(d.self.Now) // word of it may have gone to the old address
		}
	}
}
