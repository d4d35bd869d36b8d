package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// rungs is the number of rates that a belief weighs. On the default budget each is 28% above the last.
	rungs = 14
	// slowestLink is the lowest of them, in bytes a second: 42 kbit/s. A jam finds those below.
	slowestLink = 5300
	// quietLoad is the traffic, in bytes a second, that cannot queue on any link of its own that the promises cover.
	quietLoad = 4000

	// slowPrior is the chance, before any reading, that a link is slower than the budget.
	slowPrior = 0.3
	// doubt is the share of its prior that no rate falls below, so that a few readings find a link that has changed.
	doubt = 0.002
	// weatherChange is the chance that the weather is drawn anew between two readings.
	weatherChange = 0.003
	// strayLag is the share of datagrams that are late for no known reason.
	strayLag = 0.05
	// confidence is how sure a belief must be that the link is no faster than the rate that it names.
	confidence = 0.7
	// riseGap lets each rise of the named rate show its effect before the next.
	riseGap = 400 * time.Millisecond
)

// weathers are what else decides a datagram's fate. loss and late strike at any load.
// queues and drops are 1 if a link over its rate delays, and drops, what it is given.
var weathers = [...]struct{ prior, loss, late, queues, drops float32 }{
	{prior: 0.51, loss: 0.03, queues: 1, drops: 1},
	{prior: 0.15, loss: 0.12, queues: 1, drops: 1},
	{prior: 0.10, loss: 0.25, queues: 1, drops: 1},
	{prior: 0.05, loss: 0.1, late: 0.9, queues: 1, drops: 1},   // the path has grown longer
	{prior: 0.07, loss: 0.12, late: 0.45, queues: 1, drops: 1}, // some paths have, or jitter has
	{prior: 0.07, loss: 0.05, drops: 1},                        // a policer
	{prior: 0.05, loss: 0.05, queues: 1},                       // a buffer of seconds
}

// reading is the fate of one datagram on its way to or from a neighbor.
type reading struct {
	// load is the traffic that it shared its direction of this gateway's link with, in bytes a second.
	load          float32
	inbound, lost bool
	// lateness is the logarithm of how much better a queue explains its delay than jitter does.
	lateness float64
	// excuse is the chance that the neighbor's link delayed it.
	excuse float32
}

// fate returns the chances that a link of the given rate would have queued and dropped the datagram.
// Traffic comes in bursts, so a queue starts to show at about half the rate.
func (r *reading) fate(rate float32) (queued, dropped float32) {
	fill := r.load / rate
	if r.inbound {
		// What arrives has passed the queue, so a full downlink shows its rate and not the demand.
		queued, dropped = min(max(fill-0.4, 0)/0.55, 0.9), min(max(fill-0.75, 0)*2, 0.5)
	} else if fill > 0.55 {
		queued, dropped = min((fill-0.55)/0.6, 0.95), max(1-1/fill, 0)
	}
	if r.load < quietLoad {
		queued = 0
	}
	return queued, dropped
}

// fits is how well a rate agrees with the load alone. A downlink hardly delivers more than it carries.
func (r *reading) fits(rate float32) float32 {
	if r.inbound && r.load > 1.3*rate {
		return 0.25
	}
	return 1
}

// belief is a Bayesian filter over the rate and the weather of one direction of the link. Delay
// and loss that come with load point to a rate, and those that come at any load point to the weather.
type belief struct {
	// rates are in bytes a second. The top one is what the budget is sized for, and stands for all faster ones too.
	rates   [rungs]float32
	chances [rungs][len(weathers)]float32
	// atMost is the chance that the link is no faster than each rate.
	atMost [rungs]float32
	// named is the rung to plan with, since changedAt. It last fell by several at fellAt.
	named             uint8
	changedAt, fellAt base.Time
}

func newBelief(most float64) belief {
	b := belief{named: rungs - 1, fellAt: base.LongAgo}
	least := min(slowestLink, most/2)
	for rung := range rungs {
		b.rates[rung] = float32(least * math.Pow(most/least, float64(rung)/(rungs-1)))
	}
	b.settle()
	return b
}

func ratePrior(rung int) float32 {
	if rung < rungs-1 {
		return slowPrior / (rungs - 1)
	}
	return 1 - slowPrior
}

// observe weighs each rate and weather by how well it explains a reading. The named rate falls at once, and rises a rung at a time.
func (b *belief) observe(now base.Time, r reading) {
	late := float32(math.Exp(r.lateness))
	for rung, rate := range b.rates {
		queued, dropped := r.fate(rate)
		fits := r.fits(rate)
		for w := range weathers {
			weather := &weathers[w]
			passed := (1 - weather.loss) * (1 - dropped*weather.drops) * (1 - r.excuse/3)
			prompt := (1 - weather.late) * (1 - queued*weather.queues) * (1 - r.excuse) * (1 - strayLag)
			if r.lost {
				b.chances[rung][w] *= fits * (1 - passed)
			} else {
				b.chances[rung][w] *= fits * passed * (prompt + (1-prompt)*late)
			}
		}
	}
	b.settle()
	if likely := b.likely(); likely < b.named || likely > b.named && (now-b.changedAt).Abs() >= riseGap {
		if likely+1 < b.named {
			b.fellAt = now
		}
		b.named, b.changedAt = min(likely, b.named+1), now
	}
}

// climb moves a share of each chance to the next faster rate, so that no rate is believed for ever.
func (b *belief) climb(share float32) {
	for rung := rungs - 2; rung >= 0; rung-- {
		for w, chance := range b.chances[rung] {
			b.chances[rung+1][w] += chance * share
			b.chances[rung][w] -= chance * share
		}
	}
}

// excuseLags takes back what delay alone has argued for, once that has turned out to be a longer path.
func (b *belief) excuseLags() {
	for rung := range rungs {
		for w, weather := range weathers {
			if weather.drops == 0 {
				b.chances[rungs-1][0] += b.chances[rung][w]
				b.chances[rung][w] = 0
			}
		}
	}
	b.settle()
	b.named = b.likely()
}

// settle makes the chances add up to one, and leaves room for change. Junk gives way to the prior.
func (b *belief) settle() {
	var rows [rungs]float32
	var total, least float32
	for rung := range rungs {
		for _, chance := range &b.chances[rung] {
			if rows[rung] += chance; chance < least {
				least = chance
			}
		}
		total += rows[rung]
	}
	floor := float32(doubt)
	if !(least == 0 && total > 1e-9 && total < 1e9) {
		b.chances, rows, total, floor = [rungs][len(weathers)]float32{}, [rungs]float32{}, 1, 1
	}
	var sum float32
	for rung := range rungs {
		row, kept := rows[rung]/total, (1-weatherChange)/total
		raised := max(floor*ratePrior(rung)-row, 0)
		for w := range weathers {
			b.chances[rung][w] = b.chances[rung][w]*kept + (row*weatherChange+raised)*weathers[w].prior
		}
		sum += row + raised
		b.atMost[rung] = sum
	}
}

func (b *belief) likely() (rung uint8) {
	for rung < rungs-1 && b.atMost[rung] < confidence {
		rung++
	}
	return rung
}

// slow is false for the rung below the top, which the budget hardly fills.
func (b *belief) slow() bool { return b.named < rungs-2 }

// rate returns the named rate, in bytes a second.
func (b *belief) rate() float64 { return float64(b.rates[min(b.named, rungs-1)]) }

// chanceBelow returns the chance that the link carries less than a rate.
func (b *belief) chanceBelow(rate float64) (chance float64) {
	for rung := 0; rung < rungs && float64(b.rates[rung]) < rate; rung++ {
		chance = float64(b.atMost[rung])
	}
	return chance
}
