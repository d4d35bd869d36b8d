package generate

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// The scenarios here are a utility's own mishaps, which need no weather.

// badRollout gives a tenth of the fleet a build that crashes a few times before it is rolled back.
// Those gateways lie on a third of the feeders, beside healthy ones.
func badRollout(b *builder) {
	const rolloutLength, crashesLength = 40 * time.Second, 2 * time.Minute
	var unlucky []int
	for _, feeder := range b.shareOfFeeders(1.0 / 3) {
		share := b.between(0.2, 0.4)
		unlucky = append(unlucky, b.sample(feeder, max(1, int(share*float64(len(feeder)))))...)
	}
	b.group("crashing", unlucky)
	b.chooseHubs(b.others(unlucky))
	b.quiet("calm", calmLength)
	b.phase("crashes", crashesLength, func(from, to time.Duration) {
		for _, gateway := range unlucky {
			b.crashRepeatedly(gateway, from+b.within(rolloutLength))
		}
		b.rollCall(from, to, unlucky)
	})
	b.repair("rest", longRepairLength, func(time.Duration) {})
}

// crashRepeatedly upgrades a gateway at some time. It then crashes two to four times, within 80 s in all.
func (b *builder) crashRepeatedly(gateway int, at time.Duration) {
	b.add(gateway, scenario.Fault{At: at, Op: scenario.OpStop, Clean: true})
	at += restartDowntime
	b.add(gateway, b.start(at, gateway, scenario.DiskKept))
	for range 2 + b.random.IntN(3) {
		at += b.millis(1000, 11_000)
		b.cutPower(at, []int{gateway})
		at += b.millis(1000, 8000)
		b.add(gateway, b.start(at, gateway, scenario.DiskKept))
	}
}

// failingBackhaul has a district's only link to the rest slow down, lose single seconds, and then drop.
// Meanwhile a third of its feeders trip.
func failingBackhaul(b *builder) {
	const slowLength, blinkLength = 20 * time.Second, 30 * time.Second
	district := b.group("district", pickOne(b.random, b.districts...))
	b.chooseHubs(b.others(district))
	tripped := b.group("tripped", b.feedersWithin(district, 1.0/3))
	b.quiet("calm", calmLength)
	b.phase("slow", slowLength, func(from, _ time.Duration) {
		slower := scenario.Link{Loss: b.percent(1, 3), Delay: b.millis(100, 200), Jitter: b.millis(30, 80)}
		b.onLinks(from, scenario.OpDegrade, "district").Extra = slower
	})
	b.phase("blinks", blinkLength, func(from, to time.Duration) {
		for at := from; at < to-2*time.Second; at += b.millis(4000, 8000) {
			b.onLinks(at, scenario.OpPartition, "district")
			b.onLinks(at+b.millis(800, 1200), scenario.OpHeal, "district")
		}
	})
	b.phase("drop", longRepairLength, func(from, _ time.Duration) {
		back := from + b.millis(10_000, 30_000)
		b.onLinks(from, scenario.OpPartition, "district")
		b.onLinks(back, scenario.OpHeal, "district")
		b.onLinks(back, scenario.OpUndegrade, "district")
		b.cutPower(from+b.millis(-5000, 8000), tripped)
	})
	b.repair("return", longRepairLength, func(from time.Duration) { b.restorePower(from, tripped, tripped) })
	b.rollCall(calmLength, b.Length, district)
}

// feedersWithin returns the gateways of a share of the feeders in a stretch, and of at least one.
func (b *builder) feedersWithin(stretch []int, share float64) []int {
	inside := slices.DeleteFunc(b.someFeeders(len(b.feeders)), func(feeder []int) bool {
		return !slices.Contains(stretch, feeder[0])
	})
	return slices.Concat(inside[:max(1, int(share*float64(len(inside))))]...)
}

// firewallChange leaves a quarter of the feeders reaching only two control centers, for three minutes.
func firewallChange(b *builder) {
	const walledLength = 3 * time.Minute
	centers := b.group("centers", b.sample(b.hubs, 2))
	b.makeCenters(centers)
	walled := b.group("walled", without(slices.Concat(b.shareOfFeeders(0.25)...), b.hubs))
	b.group("field", b.others(centers))
	b.spared = walled
	apply := func(at time.Duration, op scenario.Op) {
		b.onLinks(at, op, "walled").To = "field"
		b.onLinks(at, op, "field").To = "walled"
	}
	b.quiet("calm", calmLength)
	b.phase("walled", walledLength, func(from, to time.Duration) {
		apply(from, scenario.OpBlock)
		b.usualRollout(from, to)
	})
	b.repair("mended", longRepairLength, func(from time.Duration) { apply(from, scenario.OpUnblock) })
}
