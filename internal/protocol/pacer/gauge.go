package pacer

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Gauge decides when the link is measured, and sends the trains. It has no state of its own.
type Gauge struct {
	pacer    *Pacer
	self     *base.Self
	capacity *capacity
}

// Gauge returns the part of the pacer that measures the link.
func (p *Pacer) Gauge() Gauge { return Gauge{p, p.self, &p.capacity} }

// ForgetJams drops what is known of jams and queues, when junk has shown elsewhere. Nothing tells theirs from the truth, and a ceiling lasts for minutes.
func (g Gauge) ForgetJams() { g.pacer.jam, g.pacer.queue = newJam(g.self.Now), newQueue(g.self.Now) }

// SetRate gives the link's rate by the operator's word and as an earlier run measured it. Either may be zero.
func (g Gauge) SetRate(stated, remembered int) {
	g.capacity.stated = float64(stated)
	g.capacity.start(g.self.Now, float64(remembered))
	if remembered > 0 {
		g.capacity.gap, g.pacer.jam.points = longestGap, 0
		g.pacer.reviewCeiling()
	}
}

// Measured returns the rate that is worth remembering, or zero.
func (g Gauge) Measured() int { return int(g.capacity.measured) }

// wantsTrain reports whether the rate is unknown, or may have changed.
func (g Gauge) wantsTrain() bool {
	c, now := g.capacity, g.self.Now
	since, out := now-c.train.leftAt, load(&g.pacer.sent, now)
	held := c.slow() && out > testedShare*c.rate()
	loaded := out > quietLoad || g.narrowAndBusy() // a crowd fills the downlink, and leaves the uplink pauses
	if !held && !(loaded && g.troubled() && g.pacer.inboundShare() < fullShare) {
		c.easyAt = now
	}
	switch strained := (now - c.easyAt).Abs() >= strainFor; {
	case c.stated > 0 || g.self.Starved() || g.pacer.queue.stands(now) || g.trainWouldJam():
		return false
	case strained && g.troubled() && g.pacer.RoundTrip() > c.roundTrip-queueDepth/2: // or its queue has gone, and the loss is old
		return since >= min(c.gap, troubleGap)
	case strained:
		return since >= min(c.gap, heldGap)
	}
	return since >= c.gap && (c.measured == 0 || g.pacer.queue.unmeasured || (c.slow() || c.measured == sharedRate) && g.idle())
}

// trainWouldJam reports whether a further train must wait a while.
// All who share a channel are in trouble at once, so their trains would fill it, and each would find it fast. A join needs all of a narrow link.
func (g Gauge) trainWouldJam() bool {
	c := g.capacity
	crowded := !c.slow() && g.pacer.jam.amongFragile()
	joining := !g.self.Joined && g.self.Listed > 2*feederSize
	return c.measured > 0 && (crowded || joining) && (g.self.Now-c.easyAt).Abs() < troubleGap
}

// ObserveTries counts a challenge whose echo names this try.
func (g Gauge) ObserveTries(try uint32) {
	g.pacer.retried += (float64(min(try, 1)) - g.pacer.retried) * exchangeWeight
}

// troubled reports loss or delay that a full link could be the cause of.
func (g Gauge) troubled() bool {
	return g.pacer.Lossy() || g.self.Lag > 0 && g.pacer.retried >= weatherLoss || g.pacer.RoundTrip() > g.capacity.roundTrip+queueDepth/2
}

// AmongJams reports whether many neighbors have been jammed, and some of late, so that each datagram to them may cost another its place.
func (g Gauge) AmongJams() bool {
	return g.pacer.jam.amongFragile() && (g.self.Now-g.pacer.jam.squeezedAt).Abs() < troubleGap
}

// narrowAndBusy reports whether as much arrives as a narrow link of one's own can bring. A part of a jammed channel brings less.
func (g Gauge) narrowAndBusy() bool {
	return g.pacer.queue.restAt > g.self.Now+queueDepth && load(&g.pacer.received, g.self.Now) < freeCeiling
}

// idle reports whether the link is so little used that a train would find it empty, and hold nothing up.
func (g Gauge) idle() bool { return g.pacer.traffic() < quietLoad/4 }

// BeginTrain reads the last train once it is due, and reports whether another is to leave now.
func (g Gauge) BeginTrain() bool {
	c, now := g.capacity, g.self.Now
	if len(c.train.cars) > 0 {
		if now >= c.train.dueAt && !g.awaitsCars() {
			g.readTrain()
		}
		return false
	}
	if c.leavesAt == base.Never && g.wantsTrain() {
		g.board()
	}
	if now < c.leavesAt {
		return false
	}
	routine := c.measured > 0 && (c.measured != sharedRate && g.idle() || g.pacer.sounding.awaitsTrain(now))
	c.train = train{nonce: g.self.Nonce(), leftAt: now, dueAt: now, routine: routine, lag: g.self.Lag}
	c.leavesAt, c.gap = base.Never, min(gapGrowth*c.gap, longestGap)
	if c.measured > 0 && c.gap > troubleGap {
		c.gap = longestGap
	}
	return true
}

// awaitsCars puts off the reading while the train may still be in a deep queue, since nothing that was sent after it has come back.
func (g Gauge) awaitsCars() bool {
	t, now := &g.capacity.train, g.self.Now
	overtaken := g.pacer.queue.passedAt > t.leftAt
	if overtaken || t.cars[len(t.cars)-1].back || (now-t.leftAt).Abs() >= MaxRoundTrip {
		return false
	}
	t.dueAt = now + straggleFor
	return true
}

// board holds the lookups until the link has drained. One that is paced has little in its queue. Repair goes on, since late echoes would pass for loss.
func (g Gauge) board() {
	c, now := g.capacity, g.self.Now
	c.leavesAt = now + drainFor
	switch {
	case g.idle():
		c.leavesAt = now
	case c.slow() && !g.troubled():
		c.leavesAt = max(now, g.pacer.gate.drainedAt)
	}
	g.pacer.gate.drainedAt = max(g.pacer.gate.drainedAt, c.leavesAt+promptLag)
}

// TrainDueAt is when BeginTrain is next needed.
func (g Gauge) TrainDueAt() base.Time {
	if len(g.capacity.train.cars) > 0 {
		return g.capacity.train.dueAt
	}
	return g.capacity.leavesAt
}

// SendCar sends a Sync to a neighbor as the train's next car. It reports false if the train is complete.
// A knock asks for an echo and changes nothing at its receiver.
func (g Gauge) SendCar(e *Edge, to netip.AddrPort, knock wire.Sync) bool {
	c, now := g.capacity, g.self.Now
	if len(c.train.cars) == maxCars || c.train.bytes > overfill*c.rate()*queueDepth.Seconds() || !g.pacer.Admits(Burst) {
		return false
	}
	knock.Nonce = c.train.nextNonce()
	c.train.dueAt = max(c.train.dueAt, now+g.pacer.Timeout(min(e.usual, MaxRoundTrip))+straggleFor+laggedTurns*g.self.Lag)
	g.knock(to, knock, c.train.couple(e.usual)-packetOverhead)
	if c.slow() { // what the link has dropped takes none of its time
		g.pacer.gate.drainedAt = min(g.pacer.gate.drainedAt, now+queueDepth)
		g.pacer.gate.idleAt = max(g.pacer.gate.idleAt, g.pacer.gate.drainedAt)
	}
	return true
}

// HearCar takes in an echo that may be a car's. While tables change, its sender may be a neighbor no longer, and it must not pass for dropped.
func (g Gauge) HearCar(m *wire.Sync) {
	t := &g.capacity.train
	t.echoed(g.self.Now, base.Time(m.Held)*wire.HeldUnit, m.Echo)
	t.lag = max(t.lag, g.self.Lag)
}

// knock sends one directly, padded to so many bytes.
func (g Gauge) knock(to netip.AddrPort, m wire.Sync, bytes int) {
	m.At, m.Knock = to, true
	g.pacer.port.Begin()
	g.pacer.port.Via(to)
	g.pacer.port.PutPadded(&m, bytes)
	g.pacer.Send(to, Burst)
}

// weather is the loss that may take the tail of a train from a link that has proved fast. It is generous, since such a link sends one train after another.
func (g Gauge) weather() float64 {
	if g.capacity.measured == 0 || g.capacity.slow() {
		return 0
	}
	return min(2*g.pacer.loss, 2*overflowLoss)
}

func (g Gauge) readTrain() {
	c := g.capacity
	c.audit(g.self.Now)
	c.train.lag = max(c.train.lag, g.self.Lag)
	reading, ok := c.train.read(c.rate(), g.weather(), c.lastFilled(g.self.Now) && g.pacer.queue.usual() < fillingDelay) // a long path may have passed for a queue
	lost := !ok && g.troubled() && g.pacer.queue.passedAt > c.train.leftAt
	if !ok && g.troubled() && !g.pacer.Slowed() {
		c.gap = min(c.gap, gapGrowth*firstGap) // it has confirmed nothing, and nothing else paces the link
	}
	if lost {
		c.forgetFast()
	}
	if lost && (c.train.lag > 0 || g.narrowAndBusy()) {
		reading, ok = c.loseTrain()
	} else {
		c.lostOne = false
	}
	if q := &g.pacer.queue; ok && q.unmeasured && q.usual() >= fillingDelay && reading >= c.most && c.train.passed() >= sameShare*fullTrainBytes {
		c.keep(0) // a whole train has met no limit on a long path, so that had passed for a queue
	}
	ok = ok && c.train.lag < base.LongPause && c.borneOut(reading) && !c.doubts(reading, load(&g.pacer.received, g.self.Now))
	if first := c.measured == 0; ok && c.adopt(reading) {
		if first && c.slow() && !g.AmongJams() {
			g.pacer.jam.ceiling, g.pacer.jam.points = 0, 0 // the rate explains the loss
		}
		g.self.Notice(base.Event{Kind: base.EventRateChanged})
	}
	if q := &g.pacer.queue; ok && q.unmeasured && q.stoodAt < c.train.leftAt {
		q.unmeasured, g.pacer.jam.ceiling = false, 0 // the queue has drained, and the rate keeps it so
	}
	c.train.cars, c.roundTrip = nil, g.pacer.RoundTrip()
}
