package pacer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// slowestLink is the least that a link is believed to carry, in bytes a second: 32 kbit/s.
	slowestLink = 4000
	// budgetShare is how much of a link the budget is sized to fill.
	budgetShare = 0.8
	// queuedSyncs in a row show a queue on this gateway's own link, which delays all peers alike.
	queuedSyncs = 3
	// A belief falls and rises by these factors, at most once a round trip.
	beliefCut, beliefRise = 0.75, 1.2
	// beliefDrift raises it at each audit, so that nothing is believed for ever.
	beliefDrift = 1.012
	// clearedFade is how much of cleared is left after a lag that it has excused.
	clearedFade = 0.97
	// Traffic above testedShare of a belief puts it to the test, and above fullShare fills the link.
	testedShare, fullShare = 0.6, 0.85
)

// capacity is what the link is believed to carry. It starts at what the budget
// was sized for, and falls only when traffic is seen to queue.
type capacity struct {
	// most and the other rates are in bytes a second.
	most     float64
	up, down direction
	// carried is the highest rate at which datagrams have lately arrived.
	carried float64
	// sampledAt is when a reading was last asked for, and forgotAt when the path last changed.
	sampledAt, forgotAt base.Time
	// queuedAt is when either direction last showed a queue.
	queuedAt base.Time
	// reroutedAt is when this gateway last saw for itself that the path had changed, and reroutedPeer the last to say so.
	reroutedAt   base.Time
	reroutedPeer skipplus.ID
}

// direction is one way of the link.
type direction struct {
	believed float64
	// traffic counts bytes.
	traffic base.Rate
	// queued counts the Syncs in a row that lagged, and lastQueued is the peer of the last.
	queued     uint8
	lastQueued skipplus.ID
	// cleared is the highest load that a Sync has lately passed without a lag.
	cleared   float64
	changedAt base.Time
}

func newCapacity(most float64) capacity {
	c := capacity{most: most, forgotAt: base.LongAgo, queuedAt: base.LongAgo, reroutedAt: base.LongAgo}
	c.up, c.down = c.fresh(c.up), c.fresh(c.down)
	return c
}

// fresh returns a direction of which nothing is known but its traffic.
func (c *capacity) fresh(d direction) direction {
	return direction{believed: c.most, traffic: d.traffic, changedAt: base.LongAgo}
}

func perSecond(bytes float64, over base.Time) float64 { return bytes / over.Seconds() }

func (c *capacity) slowed() bool { return c.up.believed < c.most }

// holdsLookups reports whether the belief is fresh enough to make clients wait. An older one is put to the test by them.
func (c *capacity) holdsLookups(now base.Time) bool {
	if c.queuedAt > now {
		c.queuedAt = base.LongAgo
	}
	return c.slowed() && now-c.queuedAt < 2*base.MinSilence
}

func (c *capacity) quiet(now base.Time) bool {
	return c.up.traffic.LevelAt(now) < quietBytes && c.down.traffic.LevelAt(now) < quietBytes
}

// bounded takes a link that can carry the whole budget for a fast one. It also turns junk, which may be no number, into a rate.
func (c *capacity) bounded(believed float64) float64 {
	if believed < c.most*budgetShare {
		return min(max(believed, slowestLink), c.most)
	}
	return c.most
}

// receive counts a datagram, and reports whether the downlink is full.
func (c *capacity) receive(now base.Time, bytes int) (full bool) {
	c.down.traffic.Add(now, float64(bytes+packetOverhead))
	arriving := perSecond(c.down.traffic.Level, base.RateMemory)
	c.carried = max(c.carried, min(arriving, c.most))
	c.down.believed = c.bounded(max(c.down.believed, arriving))
	return arriving > fullShare*c.down.believed
}

// reading is the lag of one Sync, on its way to or from a peer.
type reading struct {
	peer skipplus.ID
	lag  base.Time
	// load is the level of traffic that the Sync shared this gateway's link with.
	load float64
	// peerQuiet: the peer's link cannot have caused the lag.
	peerQuiet bool
}

// overflowing reports a lag that one long datagram ahead of the Sync does not explain.
func (r reading) overflowing() bool { return r.lag >= 2*queuedLag }

// showsQueue counts a reading, and reports whether it is time to lower the belief.
func (d *direction) showsQueue(now base.Time, r reading, roundTrip base.Time) bool {
	switch {
	case r.lag < promptLag:
		d.queued, d.cleared = 0, max(d.cleared, r.load)
	case r.load < quietBytes || r.peer == d.lastQueued:
	case r.peerQuiet || r.load > d.cleared && r.load > 2*quietBytes:
		d.queued, d.lastQueued = min(d.queued, queuedSyncs-1)+1, r.peer
		return d.queued == queuedSyncs && d.mayChange(now, roundTrip)
	default:
		// After a burst the slow peers answer last, all of them late.
		d.queued, d.cleared = max(d.queued, 1), d.cleared*clearedFade
	}
	return false
}

// mayChange lets each change show its effect before the next.
func (d *direction) mayChange(now, roundTrip base.Time) bool {
	if (now - d.changedAt).Abs() < roundTrip {
		return false
	}
	d.changedAt = now
	return true
}

// judgeUplink takes in the reading of a Sync that was sent, and reports whether the queue is overflowing.
func (c *capacity) judgeUplink(now base.Time, r reading, roundTrip base.Time) (full bool) {
	up := &c.up
	switch {
	case up.showsQueue(now, r, roundTrip):
		if full = r.overflowing(); full {
			up.believed *= beliefCut
		}
		// Had all of that load been one burst, it took the lag to send. So the link is no faster.
		up.believed = c.bounded(min(up.believed, perSecond(r.load, min(r.lag, base.RateMemory))))
	case r.lag < promptLag && c.slowed() && perSecond(r.load, base.RateMemory) > testedShare*up.believed && up.mayChange(now, roundTrip):
		up.believed = c.bounded(up.believed * beliefRise)
	}
	return full
}

// judgeDownlink takes in the reading of a Sync that has just arrived. A link with a queue delivers at its full rate.
func (c *capacity) judgeDownlink(now base.Time, r reading, roundTrip base.Time) {
	down := &c.down
	switch arriving := perSecond(r.load, base.RateMemory); {
	case down.showsQueue(now, r, roundTrip):
		if r.overflowing() {
			c.carried = max(arriving, c.carried*beliefCut)
		}
		down.believed = c.bounded(c.carried)
		if !c.slowed() {
			c.up.believed = down.believed // few links are faster up than down
		}
	case r.lag < promptLag:
		down.believed = c.bounded(max(down.believed, arriving*beliefRise))
	}
}

// WantsSample reports that a reading is due: often after a lag, less so while a lowered belief holds traffic back, and seldom under other load.
func (c *capacity) wantsSample(now, roundTrip base.Time) bool {
	since := (now - c.sampledAt).Abs()
	if since < roundTrip/2 || c.up.traffic.Level+c.down.traffic.Level < 2*quietBytes {
		return false
	}
	sent, received := c.up.traffic.LevelAt(now), c.down.traffic.LevelAt(now)
	tested := c.slowed() && perSecond(sent, base.RateMemory) > testedShare*c.up.believed
	busy := max(sent, received) > 2*quietBytes
	if busy && (c.up.queued > 0 || c.down.queued%queuedSyncs > 0 || since > 8*roundTrip) || tested && since > 2*roundTrip {
		c.sampledAt = now
	}
	return c.sampledAt == now
}

func (c *capacity) audit() {
	c.up.believed, c.down.believed = c.bounded(c.up.believed*beliefDrift), c.bounded(c.down.believed*beliefDrift)
	c.carried = min(c.carried, c.most)
	c.up.cleared, c.down.cleared = min(c.up.cleared, c.most), min(c.down.cleared, c.most)
}
