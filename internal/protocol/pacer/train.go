package pacer

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// queueDepth is how long a link is taken to queue a datagram before it drops any.
	queueDepth = 200 * time.Millisecond
	// maxCars make a train of nearly a round's bytes on the default budget. Fewer than fewestCars that return tell nothing.
	maxCars, fewestCars = 23, 3
	// fullTrainBytes is about what they come to.
	fullTrainBytes = 8000
	// Each car is carShare of those ahead of it, which is the precision of a reading, and at least smallestCar bytes.
	carShare, smallestCar = 0.15, 120
	// largestCar fits an MTU of 576 with a wire.From. A car is never relayed.
	largestCar = 544
	// A tail is taken for dropped if loss at random would have taken it with less than this chance.
	tailChance = 0.01
	// A slope may be off by slopeErrors standard errors. leastScatter is the square of the error that wire.HeldUnit alone brings.
	slopeErrors, leastScatter = 3, 0.008 * 0.008
	// straggleFor is how long a car is waited for beyond its round trip, or after another.
	straggleFor = 2 * queueDepth
	// A car and its echo wait for a processor laggedTurns times: to be sent and to be read, each way.
	laggedTurns = 4
)

// car is one padded probe of a train.
type car struct {
	// ahead is the bytes of those before it.
	ahead float64
	// usual is its neighbor's round trip, and late how much longer it took, if it is back.
	usual, late base.Time
	back        bool
}

// train is a burst of padded probes, each to another neighbor, so that the only queue that they share is this gateway's own.
// A narrow link delays each by the bytes ahead of it, or drops the tail. Weather, or a neighbor's trouble, does not go by their order.
type train struct {
	cars  []car
	bytes float64
	// nonce is the first car's. The train left at leftAt, and is read at dueAt.
	nonce         uint32
	leftAt, dueAt base.Time
	// routine: it was sent on an idle link whose rate is known.
	routine bool
	// lag is the longest that this gateway has waited for the processor meanwhile.
	lag base.Time
}

func (t *train) nextNonce() uint32 { return t.nonce + uint32(len(t.cars))*(base.TryMask+1) }

// couple adds a car, and returns its size on the link.
func (t *train) couple(usual base.Time) (bytes int) {
	bytes = min(max(int(t.bytes*carShare), smallestCar), largestCar)
	if len(t.cars) == 0 {
		bytes = largestCar // no link queues less
	}
	t.cars = append(t.cars, car{ahead: t.bytes, usual: usual})
	t.bytes += float64(bytes)
	return bytes
}

// echoed takes in an echo that may be a car's, and that was held so long. More may follow it out of a deep queue.
func (t *train) echoed(now, held base.Time, echo uint32) {
	i := (echo - t.nonce) / (base.TryMask + 1)
	if i < uint32(len(t.cars)) && echo&base.TryMask == 0 && !t.cars[i].back {
		t.cars[i].back, t.cars[i].late = true, now-held-t.leftAt-t.cars[i].usual
		t.dueAt = max(t.dueAt, now+straggleFor+t.lag)
	}
}

// passed is the bytes up to the end of the last car that is back.
func (t *train) passed() float64 {
	end := t.bytes
	for i := len(t.cars) - 1; i >= 0 && !t.cars[i].back; i-- {
		end = t.cars[i].ahead
	}
	return end
}

// read returns the rate that the train shows, in bytes a second. That is infinite if it met no limit.
// A lost tail that may be chance lowers no belief, and raises none beyond what did pass. Nor does scatter raise one that is wary.
func (t *train) read(believed, knownLoss float64, wary bool) (rate float64, ok bool) {
	var back []car
	last := 0
	for i, c := range t.cars {
		if c.back {
			back, last = append(back, c), i
		}
	}
	if len(back) < fewestCars {
		return 0, false
	}
	// A wait for the processor may have delayed the last cars and not the first.
	slope, margin := fitSlope(back)
	rate = 1 / max(slope-margin-t.lag.Abs().Seconds()/t.cars[last].ahead, 0)
	if wary {
		rate = min(rate, max(believed, 1/max(slope+margin, 0)))
	}
	loss := max((float64(last+1-len(back))+0.5)/float64(last+2), knownLoss)
	if tail := len(t.cars) - 1 - last; tail > 0 {
		passed := (t.cars[last].ahead + t.cars[last+1].ahead) / 2 / queueDepth.Seconds()
		if math.Pow(loss, float64(tail)) >= tailChance {
			passed = max(passed, believed)
		}
		rate = min(rate, passed)
	}
	return rate, true
}

// fitSlope returns the seconds by which each byte ahead has delayed a car, and how far that may be off. It fits a line by least squares.
func fitSlope(cars []car) (slope, margin float64) {
	var meanAhead, meanLate, xx, xy, yy float64
	count := float64(len(cars))
	for _, c := range cars {
		meanAhead += c.ahead / count
		meanLate += c.late.Seconds() / count
	}
	for _, c := range cars {
		x, y := c.ahead-meanAhead, c.late.Seconds()-meanLate
		xx, xy, yy = xx+x*x, xy+x*y, yy+y*y
	}
	slope = xy / xx
	scatter := (max(yy-slope*xy, 0) + leastScatter) / (count - 2)
	// The fewer the cars, the less their scatter says of the jitter.
	return slope, slopeErrors * (1 + fewestCars/(count-2)) * math.Sqrt(scatter/xx)
}
