package generate

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// smallCore is the speed of the one-core machines that fleets are tested on: a quarter of
// a server's, less what their host and their network's tunnel take under load.
const smallCore = 0.16

// crowdedStorm is storm-front with 60 gateways to a small core.
func crowdedStorm(b *builder) {
	b.Machines = scenario.Machines{Gateways: 60, Speed: smallCore}
	stormFront(false)(b)
}

// starved is storm-front on machines with time to spare, until half of them lose most of it for the length of the front.
// The machines are small enough for each gateway still to run every 1.5 s, so P8 holds throughout.
func starved(b *builder) {
	stormFront(false)(b)
	b.Machines = scenario.Machines{Gateways: min(20+b.random.IntN(5), len(b.fleet)/2), Speed: 1}
	machines := slices.Collect(slices.Chunk(b.everyone(), b.Machines.Gateways))
	for _, machine := range b.sample(places(0, len(machines)), (len(machines)+1)/2) {
		b.group("starved", machines[machine])
	}
	front := &b.Phases[1]
	ends := front.LastFault + 5*time.Second
	b.onLinks(front.From, scenario.OpSteal, "starved").Share = b.percent(95.5, 96.5)
	b.onLinks(ends, scenario.OpUnsteal, "starved")
	front.LastFault = ends
}

// slowHostsStorm is the district storm on virtual machines that it fills for some seconds. The hosts of a few withhold over half their CPU throughout.
func slowHostsStorm(b *builder) {
	const gateways, speed, slowOneIn, stolen = 100, 0.3, 10, 0.55
	b.Machines = scenario.Machines{Gateways: min(gateways, len(b.fleet)/2), Speed: speed, OneProcess: true}
	machines := slices.Collect(slices.Chunk(b.everyone(), b.Machines.Gateways))
	for _, machine := range b.sample(places(0, len(machines)), max(len(machines)/slowOneIn, 1)) {
		b.group("slow", machines[machine])
	}
	districtStorm(b)
	b.onLinks(0, scenario.OpSteal, "slow").Share = stolen
}
