package detector

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// LinkWorkedSince reports whether anybody has echoed a try that was sent after this time.
func (d *Detector) LinkWorkedSince(at base.Time) bool { return d.link.WorkedAfter(at) }

// noteEcho takes an echo from anybody as a sign of how this gateway's own link is doing.
func (d *Detector) noteEcho(sentAt base.Time, retried bool) {
	d.link.Echoed(sentAt, 5*d.controlGap()/2+d.link.Delay()*5/4)
	if d.pacer.Flooded() && (retried || d.pacer.Overflowing()) {
		d.link.Dropped(d.self.Now)
	}
	if d.dark && d.self.Joined {
		d.self.Warn(base.WarnLinkOutage, netip.AddrPort{})
	}
	d.dark = false
	delay := d.statedDelay()
	if delay >= slowLink {
		d.self.Warn(base.WarnSlowLink, netip.AddrPort{})
	}
	if d.pacer.Loss() >= lossyLink {
		d.self.Warn(base.WarnLossyLink, netip.AddrPort{})
	}
	// A far neighbor's last measurement is up to a sweep old, and it would not wait long enough.
	if d.toldDelay = min(d.toldDelay, delay); delay > max(d.toldDelay*3/2, slowLink) {
		d.toldDelay = delay
		for _, n := range d.table.Neighbors {
			d.ProbeNow(n)
		}
	}
}

// controlGap is the time between the probes that prove this gateway's own link.
func (p parts) controlGap() base.Time {
	return max(leastControlGap, p.pacer.AirTime(8*pacer.SmallPacket), 8*p.self.Round/base.Time(p.self.Budget))
}

// proveLink keeps probing neighbors that should answer. A suspect's silence counts only while they do.
func (d *Detector) proveLink(since base.Time) {
	if at := d.controlledAt + d.controlGap(); at > d.self.Now && d.controlledAt <= d.self.Now {
		d.self.RepairBy(at)
		return
	}
	d.controlledAt = d.self.Now
	d.self.RepairBy(d.self.Now + d.controlGap())
	idle := func(n *overlay.Neighbor) bool { return !n.Challenge.Open() && n.ProbeAt != base.LongAgo }
	prompt := func(n *overlay.Neighbor) bool {
		return idle(n) && n.HeardAt > since && n.EchoTakes() <= d.pacer.Timeout(0)
	}
	if n := d.anyNeighbor(prompt, idle); n != nil {
		n.ProbeAt = base.LongAgo
	}
}

// anyNeighbor returns a neighbor at random that passes the first of the tests that any passes, or nil.
func (p parts) anyNeighbor(tests ...func(*overlay.Neighbor) bool) (drawn *overlay.Neighbor) {
	for _, passes := range tests {
		passed := 0
		for _, n := range p.table.Neighbors {
			if !passes(n) {
				continue
			}
			if passed++; p.self.Random.IntN(passed) == 0 {
				drawn = n
			}
		}
		if drawn != nil {
			break
		}
	}
	return drawn
}

// statedDelay leaves out a delay that no peer need be warned of.
func (d *Detector) statedDelay() base.Time {
	if delay := d.link.Delay(); delay >= notableDelay {
		return delay
	}
	return 0
}

// backlog is how much longer than usual this gateway's budget or its link's rate makes it take to answer all neighbors once.
func (p parts) backlog() base.Time {
	takes := func(round base.Time, budget int) base.Time {
		return round + round*base.Time(2*(len(p.table.Neighbors)+base.MinBudget))/base.Time(budget)
	}
	byBudget := takes(p.self.Round, p.self.Budget) - takes(base.DefaultRound, base.DefaultBudget)
	byLink := p.pacer.AirTime(len(p.table.Neighbors)*pacer.SmallPacket) - slowLink
	if p.pacer.Jammed() {
		byLink = slowLink + p.pacer.AirTime(len(p.table.Neighbors)*pacer.SmallPacket/2) // enough to slow their probes too
	}
	return max(byBudget, byLink, 0)
}

// Strained reports whether answering the neighbors takes this gateway seconds.
func (d *Detector) Strained() bool { return d.backlog() >= slowLink }

// Slack is how long this gateway tells its peers that an echo may take.
func (d *Detector) Slack() uint8 {
	return uint8(min((d.backlog()+d.statedDelay())/wire.SlackUnit, math.MaxUint8))
}

// Laggard tells a neighbor how long to wait for word through the slowest of the others, which may be the only one to reach this gateway.
func (p parts) Laggard(told *overlay.Neighbor) uint8 {
	var slack base.Time
	for _, n := range p.table.Neighbors {
		if n != told && !n.PresumedDead() {
			slack = max(slack, n.Slack)
		}
	}
	return uint8(min(slack/wire.SlackUnit, math.MaxUint8))
}

// NoteFlood notes that the link is full, in either direction, and has the neighbors told if that lasts.
func (d *Detector) NoteFlood() {
	if !d.pacer.Flooded() {
		d.excuseAt = d.self.Now + d.pacer.Timeout(0) // a burst is over by then
	}
	d.pacer.NoteFlood()
	if d.self.Now < d.excuseAt {
		return
	}
	// Their probes may not be getting through, so they are told why, with a small part of the uplink.
	every := min(max(time.Second/2, d.pacer.AirTime(4*pacer.SmallPacket*len(d.table.Neighbors))), base.MinSilence)
	every = max(every, 2*base.Time(d.Slack())*wire.SlackUnit)
	d.excuseAt = d.self.Now + every
	for _, n := range d.table.Neighbors {
		if !n.Lag.Recent(d.self.Now, every/2) {
			n.TellAt = min(n.TellAt, d.self.Now+base.Time(d.self.Random.Int64N(int64(every))))
		}
	}
	d.self.RepairSoon()
}

// AllowForDeafness keeps verdicts back until what arrived during a late wake-up has been read.
func (d *Detector) AllowForDeafness(late base.Time) {
	d.catchUpUntil = d.self.Now + d.self.Round/2
	for _, n := range d.table.Neighbors {
		if n.Challenge.Open() {
			n.Challenge.Deaf += late
		}
	}
}

// UnconfirmAll has every neighbor prove itself again, after a stall.
func (d *Detector) UnconfirmAll() {
	for _, n := range slices.Clone(d.table.Neighbors) {
		n.Confirmed, n.ProbeAt = false, d.self.Now
		d.acquit(n)
	}
}
