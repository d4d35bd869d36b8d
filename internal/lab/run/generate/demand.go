package generate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const hotLength = 20 * time.Second

func calm(b *builder) { b.steady("calm", repairLength) }

// faultless has time for three faults from outside, each undone, and for all six repairs.
func faultless(b *builder) { b.quiet("load", 3*time.Minute) }

// idle is long enough for two slow sweeps of every neighbor.
func idle(b *builder) {
	b.repair("idle", 130*time.Second, func(time.Duration) {})
	b.loads = nil
}

// idleChanges has no request that could find a crash before the probes do. Each of its gateways is away for 10 s.
func idleChanges(b *builder) {
	const changes, gap, away = 20, time.Second, 10 * time.Second
	b.quiet("idle", 100*time.Second)
	b.repair("changes", changes*gap+2*away, func(from time.Duration) {
		others := b.others(b.hubs)
		for i, gateway := range b.sample(others, min(changes, (len(others)+3)/4)) {
			at := from + time.Duration(i)*gap + b.within(gap)
			b.add(gateway, scenario.Fault{At: at, Op: scenario.OpStop, Clean: i%2 == 1})
			b.add(gateway, b.start(at+away, gateway, scenario.DiskKept))
		}
	})
	b.loads = nil
}

// hot returns a load on one target. It does not shrink with the fleet until
// that is below 1,000, because the target's own budget does not either.
func (b *builder) hot(request scenario.Request, perSecond float64) load {
	return load{perSecond: perSecond * min(1, float64(len(b.fleet))/1000), pick: always(request)}
}

func (b *builder) hotGateway() load {
	b.spared = b.group("hot", b.sample(b.others(b.hubs), 1))
	return b.hot(lookup(b.fleet[b.spared[0]].ID, "hot"), 2000)
}

func hotID(b *builder) {
	hot := b.hotGateway()
	b.calm()
	b.steady("hot", hotLength, hot)
}

func hotDeadID(b *builder) {
	hot := b.hotGateway()
	b.steady("alive", calmLength, hot)
	b.repair("dying", hotLength, func(from time.Duration) {
		b.cutPower(from, b.spared)
		b.loads = append(b.loads, load{from: from, to: from + hotLength, perSecond: hot.perSecond, pick: hot.pick})
	})
	b.steady("dead", hotLength, hot)
}

func hotFeeder(b *builder) {
	largest := slices.MaxFunc(b.feeders, func(x, y []int) int { return cmp.Compare(len(x), len(y)) })
	b.calm()
	b.steady("hot", hotLength, b.hot(rangeOf(b.feederOf(largest[0]), "hot"), 500))
}

// oneCenter has one agent ask what the whole of a large fleet would. One in twenty of its lookups is for an absent id.
func oneCenter(b *builder) {
	const perSecond, absentOneIn = 20_000, 20
	others := b.others(b.hubs)
	b.spared = b.group("center", []int{pickOne(b.random, others[0], others[len(others)-1], pickOne(b.random, others...))})
	b.makeCenters(b.spared)
	asks := b.hot(scenario.Request{}, perSecond)
	asks.origins = b.spared
	asks.pick = func(c *clients) scenario.Request {
		if c.random.IntN(absentOneIn) == 0 {
			return lookup(c.ghostNear(c.random.IntN(len(c.fleet)), c.random), "absent")
		}
		return lookup(c.fleet[c.popularIDs.draw(c.random)].ID, "center")
	}
	b.calm()
	b.steady("center", time.Minute, asks)
}

// centerStorm has one agent carry the whole utility, feeders included, beside the usual load.
func centerStorm(b *builder) {
	const perSecond, length = 20_000, 30 * time.Second
	district := b.districts[stormDistrict]
	b.spared = b.group("center", b.sample(b.others(slices.Concat(b.hubs, district)), 1))
	b.makeCenters(b.spared)
	b.storm(length, district, district)
	asks := b.hot(scenario.Request{}, perSecond)
	asks.to, asks.origins, asks.pick = b.Length, b.spared, func(c *clients) scenario.Request {
		request := c.fieldRequest()
		request.Tag = "center-" + request.Tag
		return request
	}
	b.loads = append(b.loads, asks)
}

// climb goes through multiples of field load, and then falls back to it.
func climb(multiples ...float64) func(*builder) {
	return func(b *builder) {
		b.calm()
		for _, times := range multiples {
			b.steady(fmt.Sprintf("load-%gx", times), calmLength, b.fieldLoad(0, 0, times-1))
		}
		b.repair("recovery", 2*calmLength, func(time.Duration) {})
	}
}

// wideRanges asks for the first district, which has 5,000 gateways of 60,000.
func wideRanges(b *builder) {
	district := skipplus.Prefix(b.fleet[0].ID, districtBits)
	b.steady("district", 2*calmLength, load{perSecond: 0.5, regular: true, pick: always(rangeOf(district, "district"))})
	b.steady("fleet", 2*calmLength, load{perSecond: 0.2, regular: true, pick: always(rangeOf(skipplus.Prefix(0, 0), "fleet"))})
	// A page at a time, the whole of a large fleet takes minutes.
	b.steady("paging", hubLength(calmLength, 2*len(b.fleet)))
}

// lossy degrades both ends of every path, so each takes half.
func lossy(b *builder) {
	b.calm()
	b.phase("lossy", time.Minute, func(from, _ time.Duration) {
		b.onLinks(from, scenario.OpDegrade, scenario.GroupAll).Extra = scenario.Link{Loss: 0.05, Delay: 150 * time.Millisecond}
	})
	b.repair("recovery", 2*calmLength, func(from time.Duration) { b.onLinks(from, scenario.OpUndegrade, scenario.GroupAll) })
}
