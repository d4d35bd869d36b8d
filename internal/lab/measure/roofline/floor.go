package roofline

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// questionBytes is a query or an answer with all its headers, and callBytes one that names no route.
	questionBytes, callBytes = 100, 85
	// A way that loses more than lossyWay gets enough copies for all of them to be lost only at unluckyOdds.
	lossyWay, unluckyOdds = 0.05, 0.0025
	// mostLoss keeps a floor finite on a link that fades.
	mostLoss = 0.3
	// callers is how many gateways share the calls of a range that goes through SKIP+, one for each copy of its query.
	callers = 2
)

// meanHops is the length of a route in exact SKIP+ with views: 1.7 among 1,000 gateways, and 2.45 among 60,000.
func meanHops(gateways int) float64 { return max(1, 1.7+0.127*math.Log2(float64(gateways)/1000)) }

// floor is the least wait for any design, which may know every address, and for one that finds gateways through SKIP+.
type floor struct{ direct, routed time.Duration }

func (a floor) later(b floor) floor { return floor{max(a.direct, b.direct), max(a.routed, b.routed)} }

// ideal plays one request or join on the scenario's links, with empty queues and no time lost to any timer but a retry's.
type ideal struct {
	*fleet
	random *rand.Rand
	at     time.Duration
	origin int32
	// own is the origin's link, and typical that of the gateways on the way.
	own, typical scenario.Link
	// near: the origin has what it asks about in its own table, or in a neighbor's view.
	near bool
}

func (f *fleet) ideal(origin int32, at time.Duration, seed int) *ideal {
	path := f.paths.PathAt(int(origin), at)
	return &ideal{fleet: f, random: rand.New(rand.NewPCG(uint64(seed), uint64(origin))), at: at, origin: origin, own: path.Own, typical: path.Peer}
}

func airTime(l scenario.Link, bytes int) time.Duration {
	if l.KbitPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(8*bytes) / l.KbitPerSecond * float64(time.Millisecond))
}

func lossOn(way []scenario.Link) float64 {
	passes := 1.0
	for hop := 1; hop < len(way); hop++ {
		passes *= (1 - min(way[hop-1].Loss, mostLoss)) * (1 - min(way[hop].Loss, mostLoss))
	}
	return 1 - passes
}

// cross sends a datagram from the first link to the last by way of the others, and sends it again once it is overdue.
func (i *ideal) cross(copies int, way ...scenario.Link) (takes time.Duration) {
	if loss := lossOn(way); loss > lossyWay {
		copies = int(math.Ceil(math.Log(unluckyOdds) / math.Log(loss)))
	}
	for {
		var overdue time.Duration
		first := never
		for range copies {
			arrives, lost := time.Duration(0), false
			overdue = 0
			for hop := 1; hop < len(way); hop++ {
				for _, l := range way[hop-1 : hop+1] {
					least := l.Delay + airTime(l, questionBytes)
					arrives += least + time.Duration(i.random.Float64()*float64(l.Jitter))
					overdue += least + l.Jitter
					lost = lost || i.random.Float64() < min(l.Loss, mostLoss)
				}
			}
			if !lost {
				first = min(first, arrives)
			}
		}
		if first < never {
			return takes + first
		}
		takes += overdue
	}
}

// route sends two copies of a query from the origin through SKIP+, until it is at a gateway that knows its subject, and then over some more links.
func (i *ideal) route(then ...scenario.Link) time.Duration {
	relays := 1
	if !i.near {
		relays = max(1, int(meanHops(len(i.gateways))+i.random.Float64())-1)
	}
	return i.cross(2, slices.Concat([]scenario.Link{i.own}, slices.Repeat([]scenario.Link{i.typical}, relays), then)...)
}

// lookUp returns the floor of a lookup of a gateway that runs.
func (i *ideal) lookUp(target scenario.Link) floor {
	direct := i.cross(2, i.own, target, i.own)
	if i.near {
		return floor{direct, direct}
	}
	return floor{direct, i.route(target, i.own)}
}

// askKin returns the floor of a question that any gateway which knows its subject can answer.
func (i *ideal) askKin() floor { return floor{i.cross(2, i.own, i.typical, i.own), i.route(i.own)} }

// sees reports whether a gateway is the origin, its neighbor, or a neighbor's neighbor.
func (i *ideal) sees(gateway int32) bool {
	holds := func(holder int32) bool {
		_, found := slices.BinarySearch(i.neighbors[gateway], holder)
		return found || holder == gateway
	}
	return holds(i.origin) || slices.ContainsFunc(i.neighbors[i.origin], holds)
}

// request returns the floor of a lookup or a range.
func (i *ideal) request(r scenario.Request) floor {
	first, end := i.within(r.Range)
	i.near = i.sees(min(first, int32(len(i.gateways)-1)))
	var least floor
	var living []scenario.Link
	for member := first; member < end; member++ {
		if l, lost := i.lost(i.origin, member, i.at, i.at); lost {
			least = least.later(i.denial(member, l))
		} else if member != i.origin {
			living = append(living, i.link(member, i.at))
		}
	}
	switch {
	case r.IsRange && len(living) > 0:
		called := i.callAll(living)
		if first <= i.origin && i.origin < end {
			called.routed = min(called.routed, called.direct) // A member has the addresses itself.
		}
		least = least.later(called)
	case len(living) > 0:
		least = i.lookUp(living[0])
	case r.IsRange || first == end || first != i.origin:
		least = least.later(i.askKin())
	}
	least.direct = min(least.direct, least.routed)
	return least
}

// callAll hears each of a range's members. The origin calls them itself, or its query reaches gateways among them, which know their addresses.
func (i *ideal) callAll(members []scenario.Link) (least floor) {
	own, others, reached := i.BudgetOf(i.gateways[i.origin]), i.Budget(), i.route()
	if !i.near {
		reached = i.route(i.typical)
	}
	for turn, member := range members {
		sent := max(time.Duration(turn/own.Datagrams)*own.Round, airTime(i.own, turn*callBytes))
		passed := max(time.Duration(turn/callers/others.Datagrams)*others.Round, airTime(i.typical, turn/callers*callBytes))
		heard := reached + passed + i.cross(1, i.typical, member, i.own)
		least = least.later(floor{sent + i.cross(1, i.own, member, i.own), heard})
	}
	return least
}

// denial returns the wait until a lost gateway may be denied, which is none if that was long ago.
func (i *ideal) denial(gateway int32, l loss) floor {
	subject, since := i.link(gateway, i.at), i.at-l.from
	if l.announced {
		return floor{i.cross(2, subject, i.own) - since, i.cross(2, subject, i.typical, i.own) - since}
	}
	// Its slowest neighbor may be the only one to reach it, and may fade as it is called. P8 covers no fade on a way of over a second.
	witness, fade := i.slowestNeighbor(gateway, l.from), safety.LongestFade
	if 2*max(witness.Delay, subject.Delay) > safety.UsualRoundTrip {
		fade = 0
	}
	tried := fade + i.cross(2, witness, subject, witness) - since
	return floor{tried + i.cross(2, i.own, witness, i.own), i.route() + tried + i.cross(2, i.typical, witness, i.typical, i.own)}
}

// slowestNeighbor counts those that fell silent with the gateway too, since nobody can tell that from a fade.
func (i *ideal) slowestNeighbor(gateway int32, lostAt time.Duration) scenario.Link {
	slowest := i.typical
	for _, n := range i.neighbors[gateway] {
		if l, lost := i.lost(i.origin, n, i.at, i.at); lost && (l.announced || l.from < lostAt-safety.LongestFade) {
			continue
		}
		if l := i.link(n, i.at); 2*l.Delay+l.Jitter > 2*slowest.Delay+slowest.Jitter {
			slowest = l
		}
	}
	return slowest
}

// join returns the floor of the origin's join. It learns its neighbors from a seed, and each that runs must prove it and say so.
// One that has just fallen silent may be in a fade, and must be waited for.
func (i *ideal) join() (least floor) {
	found := floor{i.cross(2, i.own, i.typical, i.own), i.route(i.typical, i.own)} // The seed is one more relay.
	for _, n := range i.neighbors[i.origin] {
		if l, lost := i.lost(i.origin, n, i.at, i.at); lost {
			least = least.later(i.denial(n, l))
			continue
		}
		neighbor := i.link(n, i.at)
		greeted := i.cross(2, i.own, neighbor, i.own)
		least = least.later(floor{found.direct + greeted, found.routed + greeted + i.cross(2, i.own, neighbor, i.own)})
	}
	return least.later(found)
}
