package generate

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// mixed first has the faults under which not-found must stay earned, then those
// of the network and of memory.
func mixed(b *builder) {
	// The cast is dealt into six parts, so no gateway has two.
	cast, size := b.sample(b.others(b.hubs), len(b.fleet)), b.scaled(1200)
	part := func(name string) []int {
		dealt := cast[:size]
		cast = cast[size:]
		return b.group(name, dealt)
	}
	b.calm()
	b.repair("churn", 2*repairLength, func(from time.Duration) {
		b.crashAndReturn(from, part("crashed"))
		b.pause(from, part("paused"))
		b.move(from, part("moved"))
	})
	b.repair("havoc", 2*calmLength+longRepairLength, func(from time.Duration) {
		part("deaf")
		part("degraded")
		b.group("west", places(0, len(b.fleet)/3))
		b.disturbLinks(from)
		b.disturbMemory(from, part("corrupted"))
	})
}

func (b *builder) crashAndReturn(from time.Duration, gateways []int) {
	disks := [...]scenario.Disk{scenario.DiskKept, scenario.DiskEmpty, scenario.DiskStale, scenario.DiskTorn}
	clocks := [...]scenario.Clock{scenario.ClockRight, scenario.ClockEpoch, scenario.ClockAhead}
	for i, gateway := range gateways {
		b.add(gateway, scenario.Fault{At: from + b.within(calmLength), Op: scenario.OpStop, Clean: i%5 == 4})
		start := b.start(from+calmLength+time.Second+b.within(calmLength), gateway, disks[i%len(disks)])
		start.Slot, start.Clock = b.fleet[gateways[(i+1)%len(gateways)]].Slot, clocks[i%len(clocks)]
		b.add(gateway, start)
	}
}

// pause freezes gateways for up to 20 s: some too briefly to be noticed, some until evicted.
func (b *builder) pause(from time.Duration, gateways []int) {
	for _, gateway := range gateways {
		at := from + b.within(calmLength/2)
		b.add(gateway, scenario.Fault{At: at, Op: scenario.OpPause})
		b.add(gateway, scenario.Fault{At: at + time.Millisecond + b.within(2*calmLength), Op: scenario.OpResume})
	}
}

func (b *builder) move(from time.Duration, gateways []int) {
	for i, gateway := range gateways {
		b.add(gateway, scenario.Fault{At: from + b.within(2*calmLength), Op: scenario.OpReaddress, Slot: scenario.Slot(len(b.fleet) + i)})
	}
}

func (b *builder) disturbLinks(from time.Duration) {
	at := func(seconds time.Duration) time.Duration { return from + seconds*time.Second }
	b.onLinks(at(0), scenario.OpBlock, scenario.GroupAll).To = "deaf"
	b.onLinks(at(2), scenario.OpDegrade, "degraded").Extra = scenario.Link{Loss: 0.2, Delay: 200 * time.Millisecond, Jitter: 100 * time.Millisecond}
	b.onLinks(at(5), scenario.OpPartition, "west")
	b.onLinks(at(12), scenario.OpUnblock, scenario.GroupAll).To = "deaf"
	b.onLinks(at(15), scenario.OpUndegrade, "degraded")
	b.onLinks(at(20), scenario.OpHeal, "west")
}

func (b *builder) disturbMemory(from time.Duration, gateways []int) {
	for i, gateway := range gateways {
		at := from + b.within(2*calmLength-time.Second)
		b.add(gateway, scenario.Fault{At: at, Op: scenario.OpCorrupt, Replace: i%2 == 1, Pointers: b.junk(gateway, garbagePerGateway, 0.5)})
		hub := scenario.Planted{Pointer: b.pointerTo(b.hubs[i%len(b.hubs)])}
		b.add(gateway, scenario.Fault{At: at + time.Second, Op: scenario.OpIntroduce, Pointers: []scenario.Planted{hub}})
	}
}

// acceptance starts each gateway with one seed, in a shuffled line, and goes on from there.
func acceptance(b *builder) {
	b.repair("build", repairLength, func(from time.Duration) {
		var seeds []scenario.Slot
		for _, gateway := range b.shuffled() {
			b.fleet[gateway].Up = false
			b.startBlank(from, []int{gateway}, seeds...)
			seeds = []scenario.Slot{b.fleet[gateway].Slot}
		}
	})
	victims := b.group("storm", b.sample(b.others(b.hubs), len(b.fleet)/5))
	b.repair("storm", stormLength, func(from time.Duration) { b.cutPower(from, victims) })
	b.repair("return", stormLength, func(from time.Duration) { b.restorePower(from, victims, rotated(victims)) })
	b.repair("garbage", longRepairLength, b.replaceAllTables)
}
