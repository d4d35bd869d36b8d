package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// rungs is the number of slow rates that are weighed. On the default budget each is 28% above the last.
	rungs = 12
	// The budget hardly fills the rungs from fastRung up. They are there to take the blame for short queues.
	fastRung = rungs - 2
	// slowestLink is the lowest rung, in bytes a second: 33 kbit/s. A jam finds those below.
	slowestLink = 4100
	// queueDepth is how long a link is taken to queue a datagram before it drops any. Delays here are multiples of it.
	queueDepth = 200 * time.Millisecond
	// riseGap lets each rise of a rate show its effect before the next.
	riseGap = 400 * time.Millisecond

	// slowOdds are those of a slow link before any reading. No guess falls below leastDoubt times its odds, so a few readings find a change.
	slowOdds, leastDoubt = 0.25, 0.002
	// The rate falls once the link is slower with a chance of sure, and then to the rate that it is below with a chance of safe.
	sure, safe = 0.9, 0.35
	// A share of each chance climbs a rung at each audit, and for each probe in a row that has passed at the limit.
	idleClimb, testedClimb, maxPasses = 0.04, 0.005, 32
)

// kinds of slow link differ in how long each direction queues what exceeds the rate, and in whether they drop it.
var kinds = [...]struct{ odds, up, down, drops float32 }{
	{odds: 1, up: 1, down: 1, drops: 1},
	{odds: 0.2, up: 1, drops: 1}, // a faster downlink
	{odds: 0.2, up: deepQueue},   // a buffer of seconds
	{odds: 0.2, drops: 1},        // a policer
}

// deepQueue is the longest delay that a guess predicts for one direction.
const deepQueue = 2

// backlogs say how full the uplink's queue would be at each rung. Above 1 it would overflow.
type backlogs [rungs]float32

// A reading is the fate of one probe.
type reading struct {
	// ahead is what it would have met on the uplink, and inbound the load on the downlink, in bytes a second.
	ahead   *backlogs
	inbound float32
	// delivered is that load when the echo came. Late echoes of a burst always find more, so it predicts nothing.
	delivered float32
	// late is its round trip less what is usual for that neighbor.
	late float32
	// atLimit: it came back while the gateway was sending nearly all that it may.
	lost, atLimit bool
}

// capacity finds the link's rate with a Bayesian filter. Each guess, a kind of link at one rate, predicts a probe's
// delay and loss from the traffic just before it. What no guess predicts is weather, which all of them then allow for.
// So only delay and loss that come and go with the gateway's own traffic speak for a slow link.
type capacity struct {
	// rates are in bytes a second. The last is what the budget is sized for, and stands for all faster ones.
	rates   [rungs + 1]float32
	chances [rungs + 1][len(kinds)]float32
	weather weather
	ahead   backlogs
	aheadAt base.Time
	// rung is the rate to plan with, since changedAt. It last fell by several at fellAt.
	rung              uint8
	changedAt, fellAt base.Time
	passes            uint8
	// expected: the last probe has come back as predicted.
	expected bool
}

func newCapacity(most float64) capacity {
	c := capacity{rung: rungs}
	least := min(slowestLink, most/4)
	for rung := range rungs {
		c.rates[rung] = float32(least * math.Pow(most/2/least, float64(rung)/(rungs-1)))
	}
	c.rates[rungs] = float32(most)
	c.settle()
	return c
}

// send adds bytes to the queue of each rung, and returns those queues.
func (c *capacity) send(now base.Time, bytes int) *backlogs {
	elapsed := float32((now - c.aheadAt).Abs()) / float32(queueDepth)
	for rung, ahead := range c.ahead {
		// Above 1 it drains faster, and so settles at the ratio of load to rate.
		ahead -= elapsed * max(ahead, 1)
		if !(ahead > 0) {
			ahead = 0
		}
		c.ahead[rung] = ahead + float32(bytes)/(c.rates[rung]*float32(queueDepth.Seconds()))
	}
	c.aheadAt = now
	return &c.ahead
}

// queues returns how full each direction's queue would have been at one rung.
func (c *capacity) queues(rung int, r *reading) (up, down float32) {
	if rung == rungs {
		return 0, 0
	}
	// What arrives has passed the queue, so a full downlink shows its rate and not the demand.
	return r.ahead[rung], min(max(r.inbound/c.rates[rung]-0.65, 0)/0.35, 1)
}

// observe takes in a reading, and returns the part of its delay that was not foreseen.
func (c *capacity) observe(now base.Time, r reading) (unexplained float32) {
	queued, jump := r.late-c.weather.late, float32(0)
	if !r.lost {
		up, down := c.queues(0, &r)
		jump = c.weather.notice(queued, min(up+down, deepQueue))
	}
	unexplained, lostToWeather := c.weigh(&r)
	c.weather.follow(r.lost, unexplained, lostToWeather)
	c.expected = !r.lost && unexplained*unexplained < 2*leastVariance
	if r.lost || queued > 1 {
		c.passes = 0
	} else if r.atLimit {
		c.passes = min(c.passes, maxPasses-1) + 1
		c.climb(testedClimb * float32(c.passes))
	}
	c.settle()
	c.choose(now, &r)
	return unexplained + jump
}

// weigh multiplies each guess's chance by that of the reading. It returns the mean delay that the guesses
// leave unexplained, and the chance that the weather has lost the probe.
func (c *capacity) weigh(r *reading) (unexplained, lostToWeather float32) {
	var total float32
	w := &c.weather
	for rung := range c.chances {
		up, down := c.queues(rung, r)
		filled := rung < rungs && max(r.inbound, r.delivered) > 1.1*c.rates[rung]
		exceeded := filled && max(r.inbound, r.delivered) > 1.4*c.rates[rung]
		if exceeded {
			down = 0
		}
		dropped := 1 - (1-down*down/8)/max(up, 1)
		for k, kind := range kinds {
			chance, passes := &c.chances[rung][k], (1-dropped*kind.drops)*(1-w.loss)
			if exceeded && kind.up == kind.down {
				*chance *= 0.3 // its downlink could hardly have delivered so much
			} else if filled && kind.up != kind.down {
				*chance *= 0.6 // no reading tells a slow uplink from weather, so the guess would outlast its cause
			}
			if r.lost {
				lostToWeather += *chance * w.loss
				*chance *= 1 - passes
			} else {
				miss := min(r.late-w.late, deepQueue+0.5) - min(up, kind.up) - down*kind.down
				*chance *= passes * w.likelihood(miss)
				unexplained += *chance * miss
			}
			total += *chance
		}
	}
	return unexplained / total, lostToWeather / total
}

// choose lets the rate fall at once, if the traffic of this reading needs it to, and rise a rung at a time.
func (c *capacity) choose(now base.Time, r *reading) {
	switch rung := c.quantile(sure); {
	case rung > c.rung && (now-c.changedAt).Abs() >= riseGap:
		c.rung, c.changedAt = c.rung+1, now
	case rung >= c.rung:
	case rung >= fastRung:
		c.rung = rung
	case r.ahead[rung] >= 0.5 || r.inbound >= testedShare*c.rates[rung]:
		rung = c.quantile(safe)
		if c.rung-rung >= 3 {
			c.fellAt = now
		}
		c.rung, c.changedAt = rung, now
	}
}

// quantile returns the lowest rung that the link is no faster than with this chance.
func (c *capacity) quantile(chance float32) (rung uint8) {
	for ; rung < rungs; rung++ {
		for _, one := range c.chances[rung] {
			chance -= one
		}
		if chance <= 0 {
			break
		}
	}
	return rung
}

// climb moves a share of each chance to the next faster rung, so that no rate is believed for ever.
func (c *capacity) climb(share float32) {
	for rung := rungs - 1; rung >= 0; rung-- {
		for k, chance := range c.chances[rung] {
			c.chances[rung+1][k] += chance * share
			c.chances[rung][k] -= chance * share
		}
	}
}

// settle makes the chances add up to one, and leaves each guess a little. Junk gives way to the odds of the start.
func (c *capacity) settle() {
	var total float32
	for rung := range c.chances {
		for _, chance := range c.chances[rung] {
			total += chance
		}
	}
	least := float32(leastDoubt)
	if !(total > 0 && total < 2 && c.weather.plausible()) {
		c.chances, c.weather = [rungs + 1][len(kinds)]float32{}, unknownWeather
		total, least = 1, 0.5
	}
	for rung := range c.chances {
		odds := float32(slowOdds) / rungs
		if rung == rungs {
			odds = 1
		}
		for k, kind := range kinds {
			c.chances[rung][k] = max(c.chances[rung][k]/total, least*odds*kind.odds)
		}
	}
}

func (c *capacity) audit() {
	c.climb(idleClimb)
	c.settle()
	c.rung = max(min(c.rung, rungs), c.quantile(sure))
}

func (c *capacity) slow() bool { return c.rung < fastRung }

// rate is in bytes a second.
func (c *capacity) rate() float64 {
	if c.slow() {
		return float64(c.rates[c.rung])
	}
	return float64(c.rates[rungs])
}
