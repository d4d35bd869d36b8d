package gateway

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A Sync that lags by less than promptLag met no queue, and one that lags by queuedLag did. Between them it may be jitter.
	promptLag = 45 * time.Millisecond
	queuedLag = 90 * time.Millisecond
	// fullQueue is about the longest that a radio holds a datagram.
	fullQueue = 250 * time.Millisecond
	// pathSettles is how long the neighbors may go on reporting lags against a path that has changed.
	pathSettles = 3 * adjacentEvery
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

// lagMeter tells how much longer than its quickest a neighbor's Sync took, which is the time
// that it spent in the neighbor's uplink queue and this gateway's downlink queue. The two clocks need not agree.
type lagMeter struct {
	// offset is the least difference between the clocks that a Sync has shown, in wrapping milliseconds.
	offset uint16
	// started: offset is set. calibrated: it was taken with both links quiet, so it hides no queue.
	started, calibrated bool
	// owed is the lag of the Sync that is to be echoed, or zero if that tells nothing.
	owed Time
	// load is the level of outgoing traffic when the neighbor was last challenged.
	load float64
}

func stampOf(now Time) uint16 { return uint16(now / time.Millisecond) }

// read returns the lag of a Sync, or zero if it shows neither a queue nor the lack of one. It is negative if the last offset hid one.
// With both links quiet there is no queue to blame, so the Sync sets the offset anew.
func (l *lagMeter) read(now Time, stamp uint16, quiet bool) Time {
	offset := stampOf(now) - stamp
	lag := Time(int16(offset-l.offset)) * time.Millisecond
	switch {
	case !l.started || lag.Abs() > maxRoundTrip:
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

// stampSync adds what a neighbor needs to measure both directions.
func (g *Gateway) stampSync(n *neighbor, m *wire.Sync) {
	link := &g.gate.link
	m.Stamp, m.Quiet = stampOf(g.now), link.quiet(g.now)
	m.Rerouted = (g.now - link.reroutedAt).Abs() < reroutedFor
	if m.Nonce != 0 {
		n.lag.load = link.up.traffic.levelAt(g.now)
	}
	if m.Echo != 0 {
		m.Lag = uint8(min(n.lag.owed/wire.LagUnit, 255))
	}
}

// measureLag learns about this gateway's link from a neighbor's Sync.
func (g *Gateway) measureLag(n *neighbor, m *wire.Sync, echoed bool) {
	link := &g.gate.link
	out := reading{peer: n.ID, load: n.lag.load, peerQuiet: m.Quiet}
	in := reading{peer: n.ID, load: link.down.traffic.levelAt(g.now), peerQuiet: m.Quiet}
	if len(m.Added) <= maxTimedPointers && g.now >= g.liveness.distrustUntil {
		quiet, calibrated := m.Quiet && link.quiet(g.now), n.lag.calibrated
		if in.lag = n.lag.read(g.now, m.Stamp, quiet); quiet && calibrated && in.lag.Abs() >= queuedLag {
			link.reroutedAt = g.now
			g.forgetPath()
		}
	}
	if m.Rerouted && in.lag >= queuedLag {
		// A gateway that is never quiet would take that for a queue. One peer may speak only for its own path.
		if link.reroutedPeer != n.ID && link.reroutedPeer != 0 {
			g.forgetPath()
		}
		link.reroutedPeer, n.lag.started, in.lag = n.ID, false, 0
	}
	if (g.now - link.forgotAt).Abs() < pathSettles {
		n.lag.owed = 0
		return
	}
	in.lag = max(in.lag, 0)
	if n.lag.owed = in.lag; g.flooded() && in.lag >= queuedLag {
		n.lag.owed = 0 // the fault is at this end
	}
	if echoed {
		out.lag = Time(m.Lag) * wire.LagUnit
	}
	if !n.lag.calibrated {
		g.allowForStandingQueue(n, &in, &out, echoed, m.Echo&tryMask > 0)
	}
	if max(in.lag, out.lag) >= queuedLag {
		link.queuedAt = g.now
	}
	if in.lag != 0 {
		link.judgeDownlink(g.now, in, g.readingTakes())
	}
	if out.lag != 0 && link.judgeUplink(g.now, out, g.readingTakes()) {
		g.noteFlood()
	}
}

// allowForStandingQueue corrects for a queue that has been full since a neighbor's first Sync.
// That shows no lag. It shows as loss, and in every round trip.
func (g *Gateway) allowForStandingQueue(n *neighbor, in, out *reading, echoed, retried bool) {
	lossy, delayed := g.timing.loss > overflowLoss, g.timing.delayed >= delayedEchoes
	if lossy && n.roundTrip > fullQueue || delayed {
		full := echoed && (delayed || retried)
		in.replace(full)
		if out.load > in.load {
			out.replace(full && lossy)
		}
	}
}

// readingTakes is about how long after a change of pace the first reading can show it.
func (g *Gateway) readingTakes() Time { return g.timing.roundTrip() + g.timing.floor }

// forgetPath starts afresh when the path itself has changed, since that can look like a queue.
func (g *Gateway) forgetPath() {
	g.timing.quickest, g.timing.delayed = 0, 0
	g.forgetLags()
}

// forgetLags drops the beliefs, and the offsets that they were read against.
func (g *Gateway) forgetLags() {
	link := &g.gate.link
	link.up, link.down = link.fresh(link.up), link.fresh(link.down)
	link.forgotAt, link.reroutedPeer = g.now, 0
	for _, n := range g.neighbors {
		n.lag.started, n.lag.owed = false, 0
	}
}

// replace turns a lag that cannot be trusted into that of a full queue, or into none.
func (r *reading) replace(full bool) {
	if r.lag = 0; full {
		r.lag, r.peerQuiet = fullQueue, true
	}
}

// sampleLink keeps readings coming while the link is in use, since lookups bring none.
func (g *Gateway) sampleLink() {
	if len(g.neighbors) > 0 && g.gate.link.wantsSample(g.now, g.readingTakes()) {
		g.probe(g.neighbors[g.random.IntN(len(g.neighbors))])
	}
}
