package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// usedShare of a slow link's named rate is planned with, since the true rate mostly lies a little below it.
	usedShare = 0.75
	// Traffic above testedShare of a rate puts it to the test.
	testedShare = 0.6
	// A belief climbs by idleClimb at each audit, and by testedClimb for each test in a row that it has passed, up to maxPasses.
	idleClimb, testedClimb, maxPasses = 0.04, 0.008, 32
	// sampleGap is the least time between two probes for readings, and they add at most a sampleShare to the load.
	sampleGap   = 150 * time.Millisecond
	sampleShare = 0.06
	probeBytes  = 90
	// A full link still delivers. One that brings nothing for fadeGap, while fadeSyncs go out, has faded. The tallies of the next fadeTold tell of that.
	fadeSyncs         = 32
	fadeGap, fadeTold = 700 * time.Millisecond, 2 * time.Second
	// firstJitter and maxJitter are in milliseconds.
	firstJitter, maxJitter = 50, 800
)

// Link is all that is estimated of a gateway's own link.
type Link struct {
	// Rate is what its slower direction is taken to carry, in bytes a second. It is at most what the budget is sized for.
	Rate float64
	// RoundTrip is the mean over all peers, and Loss the share of tries that living neighbors leave unanswered.
	RoundTrip base.Time
	Loss      float64
	// Pressure is 1 or more while the link is so full that it must be dropping datagrams.
	Pressure float64
}

// gauge is the one estimator of the link.
type gauge struct {
	timing
	up, down belief
	jam      jam
	// sent and received count bytes, with headers.
	sent, received base.Rate
	// variance is that of the delays that no queue caused, in square milliseconds.
	variance float64
	// path counts the changes of delay that no queue caused.
	path uint8
	// movedAt is when the last was, and moves counts those that neighbors have told of.
	movedAt   base.Time
	moves     base.Rate
	passes    uint8
	sampledAt base.Time
	// unanswered counts the Syncs since anything came, and fadedAt is when the last fade ended.
	unanswered uint8
	fadedAt    base.Time
}

func newGauge(now, round base.Time, most float64) gauge {
	prior := newBelief(most)
	return gauge{timing: timing{floor: round}, up: prior, down: prior, jam: newJam(now), variance: firstJitter * firstJitter, movedAt: base.LongAgo, fadedAt: base.LongAgo}
}

func load(traffic *base.Rate, now base.Time) float64 {
	return traffic.LevelAt(now) / base.RateMemory.Seconds()
}

// usable returns the rate to plan with in one direction.
func (b *belief) usable() float64 {
	if b.slow() {
		return b.rate() * usedShare
	}
	return float64(b.rates[rungs-1])
}

func (g *gauge) uplink() float64 { return g.jam.limit(g.up.usable()) }

func (g *gauge) rate() float64 { return min(g.uplink(), g.down.usable()) }

// airTime is how long the uplink is believed to take over so many bytes.
func (g *gauge) airTime(bytes int) base.Time {
	return base.Time(float64(bytes) / g.uplink() * float64(time.Second))
}

// pressure takes a downlink for full when it delivers nearly its rate, and an uplink when it is given well over that. A jammed link is full at any load.
func (g *gauge) pressure(now base.Time) float64 {
	if g.jam.full(now) {
		return 1
	}
	return max(load(&g.received, now)/(0.9*g.down.rate()), load(&g.sent, now)/(1.25*g.up.rate()))
}

// strain returns the chance that these loads put either direction to the test.
func (g *gauge) strain(out, in float64) float64 {
	return max(g.up.chanceBelow(out/testedShare), g.down.chanceBelow(in/testedShare))
}

// wantsSample reports that a reading is due: often while the link loses much or may be near its rate, seldom under other load, and never when quiet.
func (g *gauge) wantsSample(now base.Time) bool {
	since, notable := (now - g.sampledAt).Abs(), min(quietLoad, testedShare*g.rate())
	if since < sampleGap || max(g.sent.Level, g.received.Level) < notable*base.RateMemory.Seconds() {
		return false
	}
	out, in := load(&g.sent, now), load(&g.received, now)
	if max(out, in) < notable || since.Seconds()*max(out, in)*sampleShare < probeBytes || g.strain(out, in) < 0.02 && !g.Lossy() && (since < 6*sampleGap || g.Local()) {
		return false
	}
	g.sampledAt = now
	return true
}

// test counts a reading that was taken near the uplink's rate. The longer they pass, the faster the belief climbs.
func (g *gauge) test(passed bool) {
	if g.passes = min(g.passes, maxPasses-1) + 1; !passed {
		g.passes = 0
	}
	g.up.climb(testedClimb * float32(g.passes))
}

// noteArrival ends a fade, if this is the first datagram after one.
func (g *gauge) noteArrival(now base.Time) {
	if now-g.received.At >= fadeGap && g.unanswered >= fadeSyncs {
		g.fadedAt = now
	}
	g.unanswered = 0
}

func (g *gauge) justFaded(now base.Time) bool { return (now - g.fadedAt).Abs() < fadeTold }

// wokeLate takes time spent waiting for the processor as jitter. It would pass for a slow link, and a gateway that then holds back is taken for dead.
func (g *gauge) wokeLate(late base.Time) {
	jitter := min(2*float64(late.Milliseconds()), maxJitter)
	g.variance = max(g.variance, jitter*jitter)
	if late < base.Stall {
		// On a starved machine retries are not late answers' cure but their cause.
		g.deviation = max(g.deviation, late/2)
	}
}

func (g *gauge) audit() {
	if !(g.variance >= 0 && g.variance <= maxJitter*maxJitter) {
		g.variance = firstJitter * firstJitter
	}
	for _, b := range [...]*belief{&g.up, &g.down} {
		b.climb(idleClimb)
		b.settle()
		b.named = b.likely()
	}
}
