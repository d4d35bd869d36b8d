package pacer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// outageTries in a row are seldom lost to a full link, so they show a fade or a block.
	outageTries = 6
	// usualFor is how long a neighbor's round trip is taken to hold, untried.
	usualFor = 4 * base.LongestSweep
	// sampleGap is the least time between two probes for readings, or restingGaps times that while they bring no news of a fast link.
	sampleGap, restingGaps = base.DefaultRound, 6
	// They take probeBytes each, and add at most a sampleShare to the load.
	probeBytes, sampleShare = 90, 0.06
)

// Edge turns the probes of one neighbor into readings of this gateway's link. Its zero value is ready.
type Edge struct {
	// nonce is that of the last first try, until it is echoed. It left at triedAt, under these loads.
	nonce   uint32
	ahead   backlogs
	inbound float32
	// usual is how much longer than others this neighbor takes, in queue depths, once it has been timed.
	usual float32
	timed bool
	// sentAt is when the neighbor was last sent a Sync, and askedAt when it last asked for one.
	triedAt, sentAt, askedAt base.Time
}

// Recent reports whether the neighbor has been sent a Sync within a period.
func (e *Edge) Recent(now, period base.Time) bool { return (now - e.sentAt).Abs() < period }

// WantsSample reports that some neighbor should be probed for a reading of the link, since lookups bring none.
// Those probes take no more of a small budget than one datagram a round does of the default.
func (p *Pacer) WantsSample() bool {
	now, gap := p.self.Now, max(sampleGap, p.self.Round*base.DefaultBudget/base.Time(p.self.Budget))
	if !p.Slowed() && p.capacity.expected {
		gap *= restingGaps
	}
	since := (now - p.sampledAt).Abs()
	if since < gap {
		return false
	}
	traffic := max(load(&p.sent, now), load(&p.received, now))
	if traffic < min(quietLoad, testedShare*p.rate()) || since.Seconds()*traffic*sampleShare < probeBytes {
		return false
	}
	p.sampledAt, p.capacity.expected = now, false
	return true
}

// Stamp notes a Sync that is about to go to a neighbor, and fills in what that needs for its own readings.
func (p *Pacer) Stamp(e *Edge, m *wire.Sync) {
	now := p.self.Now
	in := load(&p.received, now)
	e.sentAt, m.Slowed, m.Busy = now, p.Slowed(), max(in, load(&p.sent, now)) > quietLoad
	p.unanswered = min(p.unanswered, fadeSyncs) + 1
	if m.Echo != 0 {
		m.Held = uint8(min((now-e.askedAt).Abs()/wire.HeldUnit, wire.MaxHeld))
	}
	if m.Nonce != 0 && m.Nonce&base.TryMask == 0 {
		e.timed = e.timed && e.triedAt <= now && now-e.triedAt < usualFor
		e.nonce, e.triedAt, e.ahead, e.inbound = m.Nonce, now, *p.capacity.send(now, 0), float32(in)
	}
}

// ReadSync learns from a neighbor's newest Sync.
func (p *Pacer) ReadSync(e *Edge, m *wire.Sync, relayed bool) {
	now := p.self.Now
	p.jam.hear(m.Slowed)
	if m.Nonce != 0 {
		e.askedAt = now
	}
	if e.nonce == 0 || m.Echo&^base.TryMask != e.nonce {
		return
	}
	e.nonce = 0
	try, took := m.Echo&base.TryMask, now-e.triedAt-base.Time(m.Held)*wire.HeldUnit
	switch {
	case relayed || !m.Neighbor || p.self.Lag > 0 || m.Lag > 0 || m.Slowed && !p.Slowed():
		// A relay, a processor or the neighbor's own link is the likelier cause of what befell it.
	case try == 0 && m.Held < wire.MaxHeld && Plausible(took):
		p.readDelay(e, float32(took)/float32(queueDepth))
	case try > 0 && try < outageTries && e.triedAt > p.fadedAt:
		p.capacity.observe(now, reading{ahead: &e.ahead, inbound: e.inbound, lost: true})
	}
}

// readDelay takes in a first try's round trip. An edge's first only shows what is usual for it.
func (p *Pacer) readDelay(e *Edge, took float32) {
	late := took - e.usual
	if !e.timed || !(late*late < 1e4) {
		e.timed, e.usual = true, took-p.capacity.weather.late
		return
	}
	r := reading{ahead: &e.ahead, inbound: e.inbound, delivered: float32(load(&p.received, p.self.Now)), late: late, atLimit: p.atLimit()}
	e.usual += min(max(p.capacity.observe(p.self.Now, r), -deepQueue), deepQueue) / 4
}
