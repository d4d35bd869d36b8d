package generate

import (
	"math/rand/v2"
	"strconv"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// In the standard layout, an id is a district (16 bits), a feeder (16 bits) and a device (32 bits).
const (
	districtBits = 16
	feederBits   = 32
	// Feeders hold from smallestFeeder to largestFeeder gateways, but for a district's last.
	smallestFeeder = 8
	largestFeeder  = 64

	fieldLink = "field"
)

// districtShares are in thousands of a fleet of 60,000.
var districtShares = [...]int{5, 8, 7, 12, 4, 6, 5, 6, 7}

// Districts that scenarios single out, by their place in districtShares.
const (
	rejoinDistrict = 1
	stormDistrict  = 3
)

const fullFleet = 60000

// layout is a fleet's shape. A gateway is its place in id order, which is also its slot.
type layout struct {
	fleet              []scenario.Gateway
	districts, feeders [][]int
}

func newLayout(size int, random *rand.Rand) (l layout) {
	var district skipplus.ID
	thousands := 0
	for number, share := range districtShares {
		district += skipplus.ID(1+random.IntN(0x400)) << (64 - districtBits)
		thousands += share
		first, end := len(l.fleet), size*thousands*1000/fullFleet
		for feeder := district; len(l.fleet) < end; {
			feeder += skipplus.ID(gap(random, 3, 8)) << (64 - feederBits)
			count := min(smallestFeeder+random.IntN(largestFeeder-smallestFeeder+1), end-len(l.fleet))
			l.addFeeder(strconv.Itoa(number+1), feeder, feederBits, count, func() uint64 { return uint64(gap(random, 8, 4096)) })
		}
		l.districts = append(l.districts, places(first, end))
	}
	return l
}

func (l *layout) addFeeder(district string, feeder skipplus.ID, prefixBits, count int, step func() uint64) {
	l.feeders = append(l.feeders, places(len(l.fleet), len(l.fleet)+count))
	for id := feeder; count > 0; count-- {
		id += skipplus.ID(step())
		l.fleet = append(l.fleet, scenario.Gateway{
			ID: id, District: district, Feeder: feeder, PrefixBits: prefixBits,
			Link: fieldLink, Slot: scenario.Slot(len(l.fleet)), Up: true,
		})
	}
}

// gap returns 1, which makes dense runs, but one time in oneIn a jump of up to widest.
func gap(random *rand.Rand, oneIn, widest int) int {
	if random.IntN(oneIn) > 0 {
		return 1
	}
	return 2 + random.IntN(widest-1)
}

func places(from, to int) []int {
	all := make([]int, to-from)
	for i := range all {
		all[i] = from + i
	}
	return all
}

func (l *layout) everyone() []int { return places(0, len(l.fleet)) }

// scaled shrinks or grows a count that holds at 60,000 gateways.
func (l *layout) scaled(count int) int { return max(1, count*len(l.fleet)/fullFleet) }

func (l *layout) feederOf(gateway int) skipplus.Range {
	return skipplus.Prefix(l.fleet[gateway].Feeder, l.fleet[gateway].PrefixBits)
}

// ghostNear returns an id that nobody has: in the first gap to the right of a
// gateway, or now and then on an empty feeder or past either end of the line.
func (l *layout) ghostNear(gateway int, random *rand.Rand) skipplus.ID {
	switch random.IntN(20) {
	case 0:
		return skipplus.ID(random.Uint64N(uint64(l.fleet[0].ID)))
	case 1:
		return skipplus.MaxID - skipplus.ID(random.Uint32())
	case 2:
		return skipplus.Prefix(l.fleet[gateway].ID, districtBits).To - skipplus.ID(random.Uint32())
	}
	for gateway+1 < len(l.fleet) && l.fleet[gateway+1].ID == l.fleet[gateway].ID+1 {
		gateway++
	}
	room := uint64(1 << 16)
	if gateway+1 < len(l.fleet) {
		room = min(room, uint64(l.fleet[gateway+1].ID-l.fleet[gateway].ID-1))
	}
	return l.fleet[gateway].ID + 1 + skipplus.ID(random.Uint64N(room))
}
