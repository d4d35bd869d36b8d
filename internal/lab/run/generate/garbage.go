package generate

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const garbagePerGateway = 32

func (b *builder) planted(id skipplus.ID, slot scenario.Slot) scenario.Planted {
	return scenario.Planted{Pointer: scenario.Pointer{ID: id, Slot: slot}, WrongBits: b.random.IntN(2) == 0}
}

// junk returns pointers whose id is dead or real, mostly close enough to the
// holder's to displace true neighbors. About liveShare have someone's address.
func (b *builder) junk(holder, count int, liveShare float64) []scenario.Planted {
	const nearby = 40
	pointers := make([]scenario.Planted, count)
	for i := range pointers {
		named := b.anyone()
		if b.random.IntN(4) > 0 {
			named = min(max(holder+b.random.IntN(2*nearby)-nearby, 0), len(b.fleet)-1)
		}
		id, slot := b.fleet[named].ID, b.silentSlot()
		if b.random.IntN(2) == 0 {
			id = b.ghostNear(named, b.random)
		}
		if b.random.Float64() < liveShare {
			slot = b.fleet[b.anyone()].Slot
		}
		pointers[i] = b.planted(id, slot)
	}
	return pointers
}

func garbage(b *builder) {
	b.calm()
	b.repair("garbage", longRepairLength, func(from time.Duration) {
		for holder := range b.fleet {
			b.add(holder, scenario.Fault{At: from, Op: scenario.OpCorrupt, Pointers: b.junk(holder, garbagePerGateway, 0.5)})
		}
	})
}

func garbageOnly(b *builder) {
	b.calm()
	b.repair("garbage", longRepairLength, b.replaceAllTables)
}

// replaceAllTables leaves each gateway one live address, under a wrong id. They form a random tree.
func (b *builder) replaceAllTables(at time.Duration) {
	order := b.shuffled()
	for i, holder := range order {
		pointers := b.junk(holder, garbagePerGateway, 0)
		if i > 0 {
			pointers[b.random.IntN(len(pointers))] = b.planted(b.ghostNear(holder, b.random), b.slotOf(order[b.random.IntN(i)]))
		}
		b.add(holder, scenario.Fault{At: at, Op: scenario.OpCorrupt, Replace: true, Pointers: pointers})
	}
}

// loops puts all gateways in cycles of four. Each believes that the next one's
// address is that of the cycle's bait: a dead id, or a live one that is elsewhere.
func loops(b *builder) {
	const cycleLength = 4
	var baited []scenario.Request
	b.calm()
	b.repair("loops", longRepairLength, func(from time.Duration) {
		for cycle := range slices.Chunk(b.shuffled(), cycleLength) {
			bait := b.fleet[b.anyone()].ID
			if b.random.IntN(2) == 0 {
				bait = b.ghostNear(b.anyone(), b.random)
			}
			request := lookup(bait, "loop")
			request.Origin = b.fleet[cycle[0]].ID
			baited = append(baited, request)
			for i, holder := range cycle {
				next := b.fleet[cycle[(i+1)%len(cycle)]].Slot
				b.add(holder, scenario.Fault{At: from, Op: scenario.OpCorrupt, Pointers: []scenario.Planted{b.planted(bait, next)}})
			}
		}
		b.loads = append(b.loads, load{
			from: from, to: from + calmLength, perSecond: float64(len(baited)),
			pick: func(c *clients) scenario.Request { return baited[c.random.IntN(len(baited))] },
		})
	})
}

// overloaded floods the start of a scenario's last phase with lookups. No trace
// could hold a whole fleet's flood, so a run of adjacent gateways ask for one
// another. The repair is not over until theirs is.
func overloaded(build func(*builder)) func(*builder) {
	const (
		floodLength = 15 * time.Second
		mostFlooded = 50
		// A gateway's budget carries about 200 lookups a second, packed into full datagrams.
		tenTimesTheBudget = 10 * 200
	)
	return func(b *builder) {
		build(b)
		from, middle := b.Phases[len(b.Phases)-1].From, len(b.fleet)/2
		flooded := b.group("flooded", places(middle, min(middle+mostFlooded, len(b.fleet))))
		b.loads = append(b.loads, load{
			from: from, to: from + floodLength, perSecond: float64(tenTimesTheBudget * len(flooded)),
			pick: func(c *clients) scenario.Request {
				anyFlooded := func() skipplus.ID { return c.fleet[flooded[c.random.IntN(len(flooded))]].ID }
				request := lookup(anyFlooded(), "flood")
				request.Origin = anyFlooded()
				return request
			},
		})
	}
}
