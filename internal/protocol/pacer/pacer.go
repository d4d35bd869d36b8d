// Package pacer holds every datagram to the budget. It owns the gate, the lanes in which messages wait, and the
// estimates of the link: timing for round trip and loss, capacity for the rate of a link of one's own, jam for a shared one,
// and queue for one that delays where others drop.
// The layers that answer requests go by State, Cost and Afford.
package pacer

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
)

// Pacer decides when a datagram may leave, and keeps what is known of the gateway's own link.
type Pacer struct {
	self *base.Self
	port *session.Port
	// Spares reports whether a datagram of repair must do without its relay. A layer above sets it.
	Spares func(to netip.AddrPort) bool

	timing
	capacity capacity
	jam      jam
	queue    queue
	strain   strain
	cadence  cadence
	sounding sounding
	// sent and received count bytes, with headers.
	sent, received base.Rate
	// unanswered counts the Syncs since anything came, and fadedAt is when the last fade ended, after a silence of silentFor.
	unanswered         uint8
	fadedAt, silentFor base.Time
	// sampledAt is when a probe was last asked for.
	sampledAt base.Time

	gate  gate
	lanes [laneCount]outbox
	// floodedUntil: the link was lately full.
	floodedUntil base.Time
}

// New returns a pacer whose first round counts as spent.
func New(self *base.Self, port *session.Port) Pacer {
	p := Pacer{
		Spares: func(netip.AddrPort) bool { return false },
		self:   self, port: port, gate: newGate(self.Round, self.Budget),
		timing: timing{floor: self.Round}, jam: newJam(self.Now), queue: newQueue(self.Now), fadedAt: base.LongAgo,
		capacity:     capacity{most: float64(self.Budget*linkBytesPerDatagram) / self.Round.Seconds()},
		floodedUntil: self.Now, sounding: newSounding(self.Now, port.Boot()),
	}
	p.capacity.start(self.Now, 0)
	p.gate.spend(self.Now)
	return p
}

// Admits reports whether a datagram of any size may go now.
func (p *Pacer) Admits(s Share) bool { return p.gate.admits(p.self.Now, s) }

// Brace keeps a quarter of the budget back for a round. This gateway's power may be about to fail too,
// and its answer to a neighbor's last gasp would leave nothing for its own.
func (p *Pacer) Brace() { p.gate.bracedAt = p.self.Now }

// Ration lowers the budget for the round that begins now.
func (p *Pacer) Ration(datagrams int) { p.gate.rationedAt, p.gate.ration = p.self.Now, datagrams }

// Hush holds repair and lookups back for a moment, so that the link's queue drains.
func (p *Pacer) Hush(period base.Time) {
	g, until := &p.gate, p.self.Now+period
	g.idleAt, g.drainedAt = max(g.idleAt, until+g.round/10), max(g.drainedAt, until+promptLag)
	p.self.RepairSoon()
}

// OpensAt returns the earliest time at which a datagram could be admitted.
func (p *Pacer) OpensAt(s Share) base.Time { return p.gate.opensAt(p.self.Now, s) }

// Room returns how many more small datagrams the lookups could send at once.
func (p *Pacer) Room() int { return min(p.gate.room(p.self.Now), p.Budget()) }

// Crowded reports whether lookups have lately taken over a quarter of the budget.
func (p *Pacer) Crowded() bool { return p.gate.crowded(p.self.Now) }

// Peak returns the most datagrams sent in any one round.
func (p *Pacer) Peak() int { return p.gate.peak }

// Audit recounts the gate, and lets each estimate drift toward what it would be afresh.
func (p *Pacer) Audit() {
	p.gate.audit(p.self.Now)
	p.capacity.audit(p.self.Now)
	p.fadedAt = min(p.fadedAt, p.self.Now)
	p.reviewCeiling()
	p.queue.audit(p.self.Now)
	p.floodedUntil = min(p.floodedUntil, p.self.Now+base.Soon)
}

// MaySend reports whether repair work that falls due at the given time can go
// out now. If not, it sees to it that repair runs again when it can.
func (p *Pacer) MaySend(at base.Time, share Share) bool {
	if at <= p.self.Now && p.Admits(share) {
		return true
	}
	p.self.RepairBy(at)
	return false
}

// Send meters the datagram under way and sends it. It is the only way out. The caller has asked the gate.
func (p *Pacer) Send(to netip.AddrPort, share Share) {
	if share != Lookups && p.port.FirstHop(to) != to && p.Spares(to) {
		p.port.Via(to)
	}
	bytes := p.port.Emit(to, share != Lookups)
	p.gate.record(p.self.Now, share, bytes)
	p.sent.Add(p.self.Now, float64(bytes+packetOverhead))
	p.queue.charge(p.self.Now, bytes+packetOverhead)
	p.pace(share, bytes+packetOverhead)
}

// pace charges a packet to the link. On a shared channel, repair and lookups each have a rate of their own.
func (p *Pacer) pace(share Share, bytes int) {
	switch now := p.self.Now; {
	case !p.Shared():
		p.gate.pace(now, share, p.AirTime(bytes), p.Slowed(), p.Narrow())
		if share < Echoes && p.Slowed() && p.Flooded() && !p.Narrow() { // a ceiling has cut it already
			p.gate.keepToHalf(p.AirTime(bytes))
		}
	case share == Lookups:
		p.gate.pace(now, share, airTime(bytes, p.lookupRate()), true, false)
	default:
		if share == Echoes && p.gate.idleAt < now+maxAirTime/2 {
			share = SpareRepair // it has not waited, so other repair does
		}
		p.gate.pace(now, share, p.AirTime(bytes)*8/base.Time(eighths[SpareRepair]), false, false)
	}
}
