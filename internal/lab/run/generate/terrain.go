package generate

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// numbering is a utility's habit in handing out ids. Each step is the distance from one number to the next.
type numbering struct {
	prefixBits                           int
	districtStep, feederStep, deviceStep func() uint64
}

// randomNumbering mixes numbers that count up, that have gaps, and that are spread like serial numbers.
func randomNumbering(random *rand.Rand) numbering {
	habit := func(widest uint64) func() uint64 {
		stride := 1 + random.Uint64N(3)
		return pickOne(random,
			func() uint64 { return stride },
			func() uint64 { return uint64(gap(random, 4, int(min(widest, 512)))) },
			func() uint64 { return 1 + random.Uint64N(widest) })
	}
	bits := pickOne(random, 32, 32, 40, 48)
	return numbering{bits, habit(0x1000), habit(8 << (bits - feederBits)), habit(1 << (64 - bits) / (2 * largestFeeder))}
}

// newRandomLayout has 8 to 12 districts of about one size.
func newRandomLayout(size int, random *rand.Rand) (l layout) {
	numbers, districts := randomNumbering(random), 8+random.IntN(5)
	var district skipplus.ID
	for number := 1; number <= districts; number++ {
		district += skipplus.ID(numbers.districtStep()) << (64 - districtBits)
		first, end := len(l.fleet), size*number/districts
		for feeder := district; len(l.fleet) < end; feeder += skipplus.ID(numbers.feederStep()) << (64 - numbers.prefixBits) {
			count := min(smallestFeeder+random.IntN(largestFeeder-smallestFeeder+1), end-len(l.fleet))
			l.addFeeder(strconv.Itoa(number), feeder, numbers.prefixBits, count, numbers.deviceStep)
		}
		l.districts = append(l.districts, places(first, end))
	}
	return l
}

// onRandomTerrain plays a script on a layout of the seed's choice, under the load of fault isolation.
func onRandomTerrain(script func(*builder)) func(*builder) {
	return func(b *builder) {
		b.layout = newRandomLayout(len(b.fleet), b.random)
		b.Fleet, b.usualRequest = b.fleet, (*clients).isolationRequest
		b.chooseHubs(b.everyone())
		script(b)
	}
}

// stretch returns a run of adjacent gateways, anywhere on the line, that is about a share of the fleet.
func (b *builder) stretch(share float64) []int {
	count := max(1, int(share*float64(len(b.fleet))))
	first := b.random.IntN(len(b.fleet) - count + 1)
	return places(first, first+count)
}

// around widens a stretch on both sides to a share of the fleet.
func (b *builder) around(stretch []int, share float64) []int {
	count := max(len(stretch), int(share*float64(len(b.fleet))))
	first := min(max(0, stretch[0]-b.random.IntN(count-len(stretch)+1)), len(b.fleet)-count)
	return places(first, first+count)
}

// someFeeders returns count whole feeders, or all there are.
func (b *builder) someFeeders(count int) (feeders [][]int) {
	for _, feeder := range b.sample(places(0, len(b.feeders)), count) {
		feeders = append(feeders, b.feeders[feeder])
	}
	return feeders
}

func (b *builder) shareOfFeeders(share float64) [][]int {
	return b.someFeeders(int(math.Ceil(share * float64(len(b.feeders)))))
}

// eitherWay returns gateways in their order, or in reverse.
func (b *builder) eitherWay(gateways []int) []int {
	gateways = slices.Clone(gateways)
	if b.oneIn(2) {
		slices.Reverse(gateways)
	}
	return gateways
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// between returns a random figure from low up to high.
func (b *builder) between(low, high float64) float64 { return low + (high-low)*b.random.Float64() }
