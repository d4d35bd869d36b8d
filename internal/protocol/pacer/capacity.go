package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// slowestLink is the least that a train can show, in bytes a second: 30 kbit/s. A jam finds those below.
	slowestLink = 3750
	// MaxRate stands for a link that no train has filled.
	MaxRate = math.MaxInt32
	// A link that carries fastShare of what the budget is sized for is hardly ever filled.
	fastShare = 1.0 / 3
	// A reading within sameShare of the rate confirms it.
	sameShare = 0.75
	// On a slow link a train would fill overfill queues, which is how far one reading can raise the rate.
	overfill = 2
	// Trains are firstGap apart, and then gapGrowth times as far. Once two have confirmed the rate, or if it was remembered, longestGap.
	firstGap, gapGrowth, longestGap = time.Second, 4, 6 * time.Hour
	// A link that has held this gateway back for strainFor is measured every heldGap, and one that is in trouble every troubleGap.
	strainFor, heldGap, troubleGap = 2 * time.Second, 5 * time.Second, 15 * time.Second
	// For filledFor after a queue has stood, only a clear reading raises the rate.
	filledFor = 10 * time.Minute
	// drainFor is how long a link that may be full is left to drain before a train.
	drainFor = queueDepth * 5 / 4
)

// capacity is the rate of the link, and when to measure it again. Rates are in bytes a second.
type capacity struct {
	// most is what the budget is sized for, and stated what the operator says, or zero.
	most, stated float64
	// measured is zero until a train has been read, in this run or an earlier one. check is derived from it, and shows junk.
	measured, check float64
	// train is the last one, when round trips took roundTrip. gap is the time to the next.
	train          train
	roundTrip, gap base.Time
	// lostOne: too little of that train came back for a reading.
	lostOne bool
	// doubtedOne: the last reading was too low to be believed.
	doubtedOne bool
	// easyAt is when the link was last neither in trouble nor at its limit.
	easyAt base.Time
	// leavesAt is when the link will have drained for a train, or never.
	leavesAt base.Time
	// filledAt is when a deep queue last stood.
	filledAt base.Time
}

// rate is what the link is taken to carry.
func (c *capacity) rate() float64 {
	switch {
	case c.stated > 0:
		return min(c.stated, c.most)
	case c.measured >= slowestLink && c.measured < fastShare*c.most:
		return c.measured
	}
	return c.most
}

func (c *capacity) known() bool { return c.measured > 0 || c.stated > 0 }

func (c *capacity) slow() bool { return c.rate() < c.most }

// adopt takes in a reading, and reports whether it is news. Other traffic and loss can only lower one, so one that is a little low is none.
// Nor is a routine one that is low, or gateways that disturb each other's trains would never rest.
func (c *capacity) adopt(reading float64) bool {
	before := c.rate()
	if c.slow() {
		reading = min(reading, overfill*before)
	}
	if c.measured > 0 && (reading >= sameShare*before || c.train.routine) && (reading <= before || !c.slow()) {
		return false
	}
	c.keep(min(max(reading, slowestLink), MaxRate))
	if !c.slow() {
		c.gap = troubleGap
	} else if min(c.rate(), before) < sameShare*max(c.rate(), before) {
		c.gap = firstGap
	}
	return true
}

// borneOut reports whether the last train was long enough for its reading. One that the budget has cut short fits even a narrow link's queue.
func (c *capacity) borneOut(reading float64) bool {
	fast := fastShare * c.most
	if reading < fast && reading <= c.rate() {
		return true
	}
	return c.train.passed() >= sameShare*min(min(fast, c.rate())*queueDepth.Seconds(), fullTrainBytes)
}

// doubts reports whether a reading needs a second, since the link has not been slow and more than that is arriving,
// or it is slow and the reading under half of its rate.
// The last cars may have met full links at their other ends, and a rate that is far too low takes many trains to raise.
func (c *capacity) doubts(reading, in float64) bool {
	least := sameShare * min(in, fastShare*c.most)
	if c.slow() {
		least = c.rate() / overfill
	}
	if c.doubtedOne = !c.doubtedOne && reading < least; c.doubtedOne {
		c.gap = firstGap
	}
	return c.doubtedOne
}

// loseTrain takes in a train that was lost on a link that works, while lag blinds the jam rule. Repair may fill a narrow link so that
// hardly a car gets on, and nothing would then relieve it. The neighbors may also have just died, so it takes two to give a reading.
func (c *capacity) loseTrain() (reading float64, ok bool) {
	if c.rate() <= narrowestLink {
		return 0, false
	}
	ok, c.lostOne, c.gap = c.lostOne, !c.lostOne, firstGap
	return narrowestLink, ok
}

// forgetFast has a link that passed for fast measured until there is a reading, though its trouble may end before.
func (c *capacity) forgetFast() {
	if c.measured > 0 && !c.slow() {
		c.keep(0)
		c.gap = gapGrowth * firstGap
	}
}

// fill takes what arrives while a queue stands for the rate, and has the link measured again as soon as that has drained.
func (c *capacity) fill(now base.Time, in float64) {
	c.keep(min(c.rate(), max(in, narrowestLink)))
	c.gap, c.easyAt, c.filledAt = firstGap, now, now
}

// checkFill drops the rate that a queue gave if far more arrives, since the delay was then the path's.
func (c *capacity) checkFill(now base.Time, in float64) {
	if c.lastFilled(now) && in > overfill*c.rate() {
		c.keep(0)
		c.gap, c.filledAt = firstGap, base.LongAgo
	}
}

// lastFilled reports whether a queue has lately stood. A rate that is too high would then cost seconds again.
func (c *capacity) lastFilled(now base.Time) bool { return (now - c.filledAt).Abs() < filledFor }

// start begins anew, with a rate that may be zero.
func (c *capacity) start(now base.Time, measured float64) {
	*c = capacity{most: c.most, stated: c.stated, train: train{leftAt: now}, gap: firstGap / 2, easyAt: now, leavesAt: base.Never, filledAt: base.LongAgo}
	c.keep(measured)
}

func (c *capacity) keep(measured float64) { c.measured, c.check = measured, MaxRate-measured }

// audit drops junk. An idle link is seldom measured, so it would otherwise last for hours.
func (c *capacity) audit(now base.Time) {
	if c.check != MaxRate-c.measured || c.measured < 0 || c.train.leftAt > now || c.leavesAt != base.Never && c.leavesAt > now+maxAirTime {
		c.start(now, 0)
	}
	c.train.dueAt = min(c.train.dueAt, now+2*MaxRoundTrip)
	c.gap = min(max(c.gap, firstGap/2), longestGap)
}
