package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A Sync that lags by less than promptLag met no queue, and one that lags by queuedLag did. Between them it may be jitter.
	promptLag = 45 * time.Millisecond
	queuedLag = 90 * time.Millisecond
	// FullQueue is about the longest that a radio holds a datagram.
	FullQueue = 250 * time.Millisecond
	// pathSettles is how long the neighbors may go on reporting lags against a path that has changed.
	pathSettles = 3 * base.AdjacentEvery
	// reroutedFor is how long they are told of it.
	reroutedFor = 20 * time.Second
	// quietBytes is the level of traffic below which not even the slowest link has a queue.
	quietBytes = 1000
	// maxTimedPointers leaves out the Syncs that are late by their own length.
	maxTimedPointers = 8
	// delayedEchoes in a row are more than the slow peers of a fast gateway would give.
	delayedEchoes = 16
	// overflowLoss is more than a link loses unless its queue overflows.
	overflowLoss = 0.25
)

// LagMeter tells how much longer than its quickest a neighbor's Sync took, which is the time
// that it spent in the neighbor's uplink queue and this gateway's downlink queue. The two clocks need not agree.
type LagMeter struct {
	// offset is the least difference between the clocks that a Sync has shown, in wrapping milliseconds.
	offset uint16
	// started: offset is set. calibrated: it was taken with both links quiet, so it hides no queue.
	started, calibrated bool
	// owed is the lag of the Sync that is to be echoed, or zero if that tells nothing.
	owed base.Time
	// load is the level of outgoing traffic when the neighbor was last challenged.
	load float64
	// epoch is that of the path that started and owed belong to.
	epoch uint32
}

// follow drops what was read against an earlier path.
func (l *LagMeter) follow(epoch uint32) {
	if l.epoch != epoch {
		l.epoch, l.started, l.owed = epoch, false, 0
	}
}

func stampOf(now base.Time) uint16 { return uint16(now / time.Millisecond) }

// read returns the lag of a Sync, or zero if it shows neither a queue nor the lack of one. It is negative if the last offset hid one.
// With both links quiet there is no queue to blame, so the Sync sets the offset anew.
func (l *LagMeter) read(now base.Time, stamp uint16, quiet bool) base.Time {
	offset := stampOf(now) - stamp
	lag := base.Time(int16(offset-l.offset)) * time.Millisecond
	switch {
	case !l.started || lag.Abs() > MaxRoundTrip:
		l.offset, l.started, l.calibrated = offset, true, l.calibrated || quiet
		return 0
	case quiet || lag < 0:
		l.offset, l.calibrated = offset, l.calibrated || quiet
	}
	switch {
	case lag.Abs() >= queuedLag:
		return lag
	case lag.Abs() < promptLag:
		return wire.LagUnit
	}
	return 0
}

// StampSync adds what a neighbor needs to measure both directions.
func (p *Pacer) StampSync(meter *LagMeter, m *wire.Sync) {
	meter.follow(p.pathEpoch)
	link := &p.gate.link
	m.Stamp, m.Quiet = stampOf(p.self.Now), link.quiet(p.self.Now)
	m.Rerouted = (p.self.Now - link.reroutedAt).Abs() < reroutedFor
	if m.Nonce != 0 {
		meter.load = link.up.traffic.LevelAt(p.self.Now)
	}
	if m.Echo != 0 {
		m.Lag = uint8(min(meter.owed/wire.LagUnit, 255))
	}
}

// MeasureLag learns about this gateway's link from a neighbor's Sync, and reports whether its queue is overflowing.
func (p *Pacer) MeasureLag(meter *LagMeter, peer skipplus.ID, roundTrip base.Time, m *wire.Sync, echoed bool) (full bool) {
	meter.follow(p.pathEpoch)
	link := &p.gate.link
	out := reading{peer: peer, load: meter.load, peerQuiet: m.Quiet}
	in := reading{peer: peer, load: link.down.traffic.LevelAt(p.self.Now), peerQuiet: m.Quiet}
	if len(m.Added) <= maxTimedPointers && !p.Distrusted() {
		quiet, calibrated := m.Quiet && link.quiet(p.self.Now), meter.calibrated
		if in.lag = meter.read(p.self.Now, m.Stamp, quiet); quiet && calibrated && in.lag.Abs() >= queuedLag {
			link.reroutedAt = p.self.Now
			p.forgetPath()
		}
	}
	if m.Rerouted && in.lag >= queuedLag {
		// A gateway that is never quiet would take that for a queue. One peer may speak only for its own path.
		if link.reroutedPeer != peer && link.reroutedPeer != 0 {
			p.forgetPath()
		}
		link.reroutedPeer, meter.started, in.lag = peer, false, 0
	}
	if (p.self.Now - link.forgotAt).Abs() < pathSettles {
		meter.owed = 0
		return false
	}
	in.lag = max(in.lag, 0)
	if meter.owed = in.lag; p.Flooded() && in.lag >= queuedLag {
		meter.owed = 0 // the fault is at this end
	}
	if echoed {
		out.lag = base.Time(m.Lag) * wire.LagUnit
	}
	if !meter.calibrated {
		p.allowForStandingQueue(roundTrip, &in, &out, echoed, m.Echo&base.TryMask > 0)
	}
	if max(in.lag, out.lag) >= queuedLag {
		link.queuedAt = p.self.Now
	}
	if in.lag != 0 {
		link.judgeDownlink(p.self.Now, in, p.readingTakes())
	}
	return out.lag != 0 && link.judgeUplink(p.self.Now, out, p.readingTakes())
}

// allowForStandingQueue corrects for a queue that has been full since a neighbor's first Sync.
// That shows no lag. It shows as loss, and in every round trip.
func (p *Pacer) allowForStandingQueue(roundTrip base.Time, in, out *reading, echoed, retried bool) {
	lossy, delayed := p.Overflowing(), p.delayed >= delayedEchoes
	if lossy && roundTrip > FullQueue || delayed {
		full := echoed && (delayed || retried)
		in.replace(full)
		if out.load > in.load {
			out.replace(full && lossy)
		}
	}
}

// readingTakes is about how long after a change of pace the first reading can show it.
func (p *Pacer) readingTakes() base.Time { return p.RoundTrip() + p.self.Round }

// forgetPath starts afresh when the path itself has changed, since that can look like a queue.
func (p *Pacer) forgetPath() {
	p.quickest, p.delayed = 0, 0
	p.forgetLags()
}

// forgetLags drops the beliefs, and the offsets that they were read against.
func (p *Pacer) forgetLags() {
	link := &p.gate.link
	link.up, link.down = link.fresh(link.up), link.fresh(link.down)
	link.forgotAt, link.reroutedPeer = p.self.Now, 0
	p.pathEpoch++
}

// replace turns a lag that cannot be trusted into that of a full queue, or into none.
func (r *reading) replace(full bool) {
	if r.lag = 0; full {
		r.lag, r.peerQuiet = FullQueue, true
	}
}

// WantsSample reports that a neighbor should be probed for a reading of the link.
func (p *Pacer) WantsSample() bool { return p.gate.link.wantsSample(p.self.Now, p.readingTakes()) }
