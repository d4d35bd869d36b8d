package pacer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// sampleGap is the least time between two probes that only show how a link in use is doing, or restingGaps times that while it does well.
	sampleGap, restingGaps = base.DefaultRound, 6
	// fieldLoss is the most that a field link seems to lose, after a lost try.
	fieldLoss = 0.05
	// They take probeBytes each, and add at most a sampleShare to the load.
	probeBytes, sampleShare = 90, 0.06
)

// Edge is what the pacer keeps for one neighbor. Its zero value is ready.
type Edge struct {
	// sentAt is when the neighbor was last sent a Sync, and AskedAt when it last asked for one.
	sentAt, AskedAt base.Time
	// Restarted: it last did so in another run than the one known here, which could not open a brief datagram.
	Restarted bool
	// lastTry is the nonce of its latest try that has arrived.
	lastTry uint32
	// usual is its round trip with no queue on the way, or zero.
	usual base.Time
}

// Timed takes in the neighbor's latest round trip. A longer one counts for little, since it may have met a queue.
func (e *Edge) Timed(roundTrip base.Time) {
	const weight = 16
	if Plausible(e.usual) {
		roundTrip = min(roundTrip, e.usual+(roundTrip-e.usual)/weight)
	}
	e.usual = roundTrip
}

// SentAt is when the neighbor was last sent a Sync.
func (e *Edge) SentAt() base.Time { return e.sentAt }

// Recent reports whether the neighbor has been sent a Sync within a period.
func (e *Edge) Recent(now, period base.Time) bool { return (now - e.sentAt).Abs() < period }

// WantsSample reports that some neighbor should be probed, since lookups show neither loss nor delay.
// Those probes take no more of a small budget than one datagram a round does of the default.
func (p *Pacer) WantsSample() bool {
	now, gap := p.self.Now, max(sampleGap, p.self.Round*base.DefaultBudget/base.Time(p.self.Budget))
	mayHaveSlowed := p.loss > fieldLoss && now-p.capacity.train.leftAt > troubleGap
	if !mayHaveSlowed && !p.Narrow() && !p.Overflowing() {
		gap *= restingGaps
	}
	since := (now - p.sampledAt).Abs()
	if since < gap {
		return false
	}
	if traffic := p.traffic(); traffic < min(quietLoad, testedShare*p.rate()) || since.Seconds()*traffic*sampleShare < probeBytes {
		return false
	}
	p.sampledAt = now
	return true
}

// Stamp notes a Sync that is about to go to a neighbor, and fills in what that needs for its own readings.
func (p *Pacer) Stamp(e *Edge, m *wire.Sync) {
	now := p.self.Now
	e.sentAt, m.Slowed, m.Busy = now, p.Slowed(), p.traffic() > quietLoad
	if p.Gauge().Asked(m.Nonce); p.queue.stands(now) {
		m.Loss = max(m.Loss, 1) // with Fragile, that spaces its neighbors' tries
	}
	p.unanswered = min(p.unanswered, fadeSyncs) + 1
	if m.Echo != 0 {
		m.Held = uint8(min((now-e.AskedAt).Abs()/wire.HeldUnit, wire.MaxHeld))
	}
}

// ReadSync learns from a neighbor's newest Sync.
func (p *Pacer) ReadSync(e *Edge, m *wire.Sync) {
	if p.jam.hear(p.self.Now, m); m.Nonce != 0 {
		p.hearTry(e, m.Nonce)
	}
	p.Gauge().hearScout(m)
	p.Gauge().HearCar(m)
}
