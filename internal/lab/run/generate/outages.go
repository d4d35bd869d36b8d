package generate

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func rollout(b *builder) {
	b.phase("rollout", time.Minute, func(from, to time.Duration) { b.roll(from, to, fleetRollout/fullFleet) })
	b.repair("rest", stormLength, func(time.Duration) {})
}

// storm kills victims, and brings each back at the address of its counterpart in homes.
func (b *builder) storm(length time.Duration, victims, homes []int) {
	b.group("storm", victims)
	b.calm()
	b.repair("storm", length, func(from time.Duration) { b.cutPower(from, victims) })
	b.repair("return", length, func(from time.Duration) { b.restorePower(from, victims, homes) })
}

func districtStorm(b *builder) {
	b.storm(stormLength, b.districts[stormDistrict], b.districts[stormDistrict])
}

func scatteredStorm(b *builder) {
	victims := b.sample(b.others(b.hubs), len(b.fleet)/5)
	b.storm(stormLength, victims, rotated(victims))
}

func rotated(gateways []int) []int { return slices.Concat(gateways[1:], gateways[:1]) }

// survivorStorm spares lone gateways deep inside the district, one near its
// edge and an adjacent pair. The flanks must not vouch for the gap across them.
func survivorStorm(b *builder) {
	district := b.districts[stormDistrict]
	size := len(district)
	survivors := []int{district[size/4], district[size/2], district[min(size/2+1, size-1)], district[3*size/4], district[size-1-size/50]}
	survivors = slices.Compact(survivors)
	survivors = b.group("survivors", survivors[:min(len(survivors), size/2)])
	victims := without(district, survivors)
	b.storm(stormLength, victims, victims)
	b.loads = append(b.loads, load{to: b.Length, perSecond: 20, pick: func(c *clients) scenario.Request {
		survivor := survivors[c.random.IntN(len(survivors))]
		if c.random.IntN(4) == 0 {
			return rangeOf(c.feederOf(survivor), "survivor")
		}
		return lookup(c.fleet[survivor].ID, "survivor")
	}})
}

// absentees are off at t=0: half of them in one run of ids, and half scattered.
func (b *builder) absentees() []int {
	district := b.districts[rejoinDistrict]
	run := district[:len(district)/2]
	b.spared = slices.Concat(run, b.sample(b.others(slices.Concat(run, b.hubs)), len(district)-len(run)))
	for _, gateway := range b.spared {
		b.fleet[gateway].Up = false
	}
	return b.group("absentees", b.spared)
}

func rejoin(b *builder) {
	const spread = 2 * time.Minute
	absentees := b.absentees()
	b.calm()
	b.repair("rejoin", spread+2*calmLength, func(from time.Duration) {
		for _, gateway := range absentees {
			b.add(gateway, b.start(from+b.within(spread), gateway, scenario.DiskEmpty))
		}
	})
}

// startBlank starts gateways at one moment, knowing nothing but seeds.
func (b *builder) startBlank(at time.Duration, gateways []int, seeds ...scenario.Slot) {
	for _, gateway := range gateways {
		fault := b.start(at, gateway, scenario.DiskEmpty)
		fault.Seeds = seeds
		b.add(gateway, fault)
	}
}

// massJoinAllowance is for thousands of joins at one moment.
const massJoinAllowance = 20 * time.Second

func rejoinAtOnce(b *builder) {
	b.JoinAllowance = massJoinAllowance
	absentees := b.absentees()
	b.calm()
	b.repair("rejoin", hubLength(repairLength, len(absentees)), func(from time.Duration) {
		b.startBlank(from, absentees, b.fleet[b.hubs[0]].Slot)
	})
}

// hubPointers pads a small fleet's pointers with dead ones, so that the hub starts above its cap.
func hubPointers(b *builder) {
	const aboveCap = 2500
	absentees := b.absentees()
	count := max(b.scaled(10000), aboveCap)
	var pointers []scenario.Planted
	for _, gateway := range slices.Concat(absentees, b.sample(b.others(slices.Concat(absentees, b.hubs)), count-len(absentees))) {
		pointers = append(pointers, scenario.Planted{Pointer: b.pointerTo(gateway)})
	}
	for len(pointers) < count {
		pointers = append(pointers, b.planted(b.ghostNear(b.anyone(), b.random), b.silentSlot()))
	}
	b.calm()
	b.repair("drain", hubLength(longRepairLength, count), func(from time.Duration) {
		b.startBlank(from, absentees)
		b.add(b.hubs[0], scenario.Fault{At: from + bootSpread, Op: scenario.OpCorrupt, Pointers: pointers})
	})
}

func (b *builder) partition(third []int) {
	b.group("third", third)
	b.calm()
	b.repair("split", repairLength, func(from time.Duration) { b.onLinks(from, scenario.OpPartition, "third") })
	b.repair("heal", longRepairLength, func(from time.Duration) { b.onLinks(from, scenario.OpHeal, "third") })
}

func contiguousPartition(b *builder)  { b.partition(places(0, len(b.fleet)/3)) }
func interleavedPartition(b *builder) { b.partition(b.shuffled()[:len(b.fleet)/3]) }

func restart(b *builder) {
	b.JoinAllowance = massJoinAllowance
	b.calm()
	b.repair("restart", hubLength(longRepairLength, len(b.fleet)/hubCount), func(from time.Duration) {
		b.cutPower(from, b.everyone())
		b.restorePower(from+restartDowntime, b.everyone(), b.everyone())
	})
}
