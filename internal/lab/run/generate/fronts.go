package generate

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// rollCall has clients ask, for a while, for the given gateways and for their feeders.
func (b *builder) rollCall(from, to time.Duration, gateways []int) {
	size := float64(len(b.fleet))
	b.askFor(from, to, size/6, gateways, "roll_call")
	b.listFeeders(from, to, size/60, gateways)
}

func (b *builder) askFor(from, to time.Duration, perSecond float64, gateways []int, tag string) *load {
	return b.addLoad(from, to, perSecond, gateways, func(gateway int) scenario.Request { return lookup(b.fleet[gateway].ID, tag) })
}

func (b *builder) listFeeders(from, to time.Duration, perSecond float64, gateways []int) *load {
	return b.addLoad(from, to, perSecond, gateways, func(gateway int) scenario.Request { return rangeOf(b.feederOf(gateway), "damaged") })
}

// addLoad adds requests about random ones of gateways, if there are any. The result is valid until the next load is added.
func (b *builder) addLoad(from, to time.Duration, perSecond float64, gateways []int, about func(gateway int) scenario.Request) *load {
	if len(gateways) == 0 {
		to = from
	}
	b.loads = append(b.loads, load{from: from, to: to, perSecond: perSecond, pick: func(c *clients) scenario.Request {
		return about(pickOne(c.random, gateways...))
	}})
	return &b.loads[len(b.loads)-1]
}

// darkArea picks a fifth to a quarter of the line, and moves the hubs out of it.
func (b *builder) darkArea() []int {
	dark := b.group("storm", b.stretch(b.between(0.2, 0.25)))
	b.chooseHubs(b.others(dark))
	return dark
}

// turn returns when the i-th of count things happens, if they are spread evenly over a length of time.
func turn(i, count int, length time.Duration) time.Duration {
	return (length * time.Duration(i) / time.Duration(count)).Truncate(time.Millisecond)
}

// stormFront puts an area out in id order, and brings it back in no order. Weather degrades the half of the fleet around it.
func stormFront(weather bool) func(*builder) {
	const frontLength, returnLength = 70 * time.Second, 2 * time.Minute
	return func(b *builder) {
		dark := b.darkArea()
		b.phase("calm", calmLength, func(_, to time.Duration) {
			if weather {
				b.group("weather", b.around(dark, b.between(0.5, 0.6)))
				b.onLinks(to/2, scenario.OpDegrade, "weather").Extra = scenario.Link{
					Loss: b.percent(6, 7), Delay: b.millis(80, 100), Jitter: b.millis(120, 140),
				}
			}
		})
		b.repair("front", frontLength, func(from time.Duration) {
			passage := b.millis(30_000, 40_000)
			for i, gateway := range b.eitherWay(dark) {
				b.cutPower(from+turn(i, len(dark), passage), []int{gateway})
			}
			if weather {
				b.onLinks(from+55*time.Second, scenario.OpUndegrade, "weather")
			}
			b.rollCall(from, from+frontLength+returnLength, dark)
		})
		b.repair("return", returnLength+longRepairLength, func(from time.Duration) {
			spread := b.millis(90_000, 120_000)
			for _, gateway := range dark {
				b.add(gateway, b.start(from+b.within(spread), gateway, pickOne(b.random, scenario.DiskKept, scenario.DiskEmpty)))
			}
		})
	}
}

// singleCrashes takes one gateway from each of several feeders. Clients ask for it and its feeder from that moment.
func singleCrashes(b *builder) {
	b.quiet("calm", calmLength)
	b.repair("crashes", 3*repairLength, func(at time.Duration) {
		for _, feeder := range b.someFeeders(min(8+b.random.IntN(3), len(b.fleet)/3)) {
			victim := b.group("crashed", b.sample(feeder, 1))
			b.cutPower(at, victim)
			b.askAbout(at, at+calmLength, 20, victim, "crashed")
			at += b.millis(4000, 5000)
		}
	})
}

// slowSurvivors puts an area out at once, but for a few gateways on satellite links.
func slowSurvivors(b *builder) {
	dark := b.darkArea()
	survivors := b.group("survivors", b.sample(dark, min(6+b.random.IntN(3), (len(dark)+1)/2)))
	b.putOn(survivors, "satellite", scenario.Link{Delay: b.millis(330, 380), Jitter: b.millis(60, 80), Loss: b.percent(2, 2.5), KbitPerSecond: 64})
	b.quiet("calm", calmLength)
	b.repair("storm", 3*repairLength, func(from time.Duration) {
		b.cutPower(from, without(dark, survivors))
		b.listFeeders(from, from+80*time.Second, float64(len(b.fleet))/200, dark)
	})
	b.askFor(calmLength/2, b.Length-calmLength, 5*float64(len(survivors)), survivors, "survivor")
}
