package generate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	fiberLink    = "fiber"
	cellularLink = "cellular"
	radioLink    = "slow-radio"
)

// stormOn plays the district storm, with each gateway on a link drawn from a list.
func (b *builder) stormOn(names ...string) {
	known := map[string]scenario.Link{
		fieldLink:    scenario.FieldLink(),
		fiberLink:    {Delay: 5 * time.Millisecond, Jitter: time.Millisecond, KbitPerSecond: 100_000},
		cellularLink: {Delay: 35 * time.Millisecond, Jitter: 30 * time.Millisecond, Loss: 0.01, KbitPerSecond: 512},
		radioLink:    {Delay: 60 * time.Millisecond, Jitter: 15 * time.Millisecond, Loss: 0.01, KbitPerSecond: 128},
	}
	b.storm(2*repairLength, b.districts[stormDistrict], b.districts[stormDistrict])
	b.Links = map[string]scenario.Link{}
	for i := range b.fleet {
		name := names[b.random.IntN(len(names))]
		b.fleet[i].Link, b.Links[name] = name, known[name]
	}
}

func slowRadio(b *builder) { b.stormOn(radioLink) }

func sizedSlowRadio(b *builder) {
	b.RoundDatagrams = 12 // A round's bytes then about fit the radio's queue.
	slowRadio(b)
}

func mixedLinks(b *builder) {
	b.stormOn(fiberLink, fiberLink, fieldLink, fieldLink, fieldLink, cellularLink, cellularLink, cellularLink, radioLink, radioLink)
}

// putOn moves gateways to a link.
func (b *builder) putOn(gateways []int, name string, link scenario.Link) {
	b.Links[name] = link
	for _, gateway := range gateways {
		b.fleet[gateway].Link = name
	}
}

// radioFeeders has no fault at all, and a fifth to a quarter of the feeders on poor radios.
func radioFeeders(b *builder) {
	feeders := b.shareOfFeeders(b.between(0.2, 0.25))
	b.putOn(b.group("radio", slices.Concat(feeders...)), "radio", scenario.Link{
		Delay: b.millis(100, 120), Jitter: b.millis(140, 160), Loss: b.percent(2, 2.5), KbitPerSecond: float64(88 + b.random.IntN(9)),
	})
	b.repair("load", 2*time.Minute, func(time.Duration) {})
}

// randomLink is anything from 64 kbit/s up, with up to 250 ms of jitter and 5% loss. Each figure is at its worst one time in five.
func (b *builder) randomLink() scenario.Link {
	badness := func() float64 { return min(1, b.between(0, 1.25)) }
	upTo := func(most time.Duration) time.Duration {
		return time.Duration(badness() * float64(most)).Truncate(time.Millisecond)
	}
	return scenario.Link{
		Delay: 5*time.Millisecond + upTo(pickOne[time.Duration](b.random, 100, 100, 350)*time.Millisecond), Jitter: upTo(250 * time.Millisecond),
		Loss: math.Round(500*badness()) / 10000, KbitPerSecond: math.Round(64 * math.Pow(32, 1-badness())),
	}
}

// linksAtRandom puts whole feeders on one to four random kinds of link, for five minutes. A third
// of the seeds have no fault, a third have the rollout, and a third have a few crashes too.
func linksAtRandom(b *builder) {
	const length, rest = 5 * time.Minute, 3 * repairLength
	b.usualRequest = (*clients).fieldRequest
	feeders := b.shareOfFeeders(b.between(0.1, 1))
	for kinds := 1 + b.random.IntN(4); kinds > 0 && len(feeders) > 0; kinds-- {
		name, count := fmt.Sprintf("class%d", kinds), len(feeders)
		if kinds > 1 {
			count = 1 + b.random.IntN(len(feeders))
		}
		b.putOn(b.group(name, slices.Concat(feeders[:count]...)), name, b.randomLink())
		feeders = feeders[count:]
	}
	b.repair("load", length, func(time.Duration) {
		trouble := b.random.IntN(3)
		if trouble > 1 {
			b.spared = b.group("crashed", b.sample(b.others(b.hubs), 2+b.scaled(120)))
		}
		for _, gateway := range b.spared {
			at := b.within(length - rest - time.Minute)
			b.cutPower(at, []int{gateway})
			b.add(gateway, b.start(at+b.millis(1000, 60_000), gateway, scenario.DiskKept))
		}
		if trouble > 0 {
			b.usualRollout(0, length-rest)
		}
	})
}

// stormOnFeeders puts a share of the feeders on a link, and an area out at once. Clients call the roll of it.
func (b *builder) stormOnFeeders(share float64, name string, link scenario.Link) {
	b.putOn(b.group(name, slices.Concat(b.shareOfFeeders(share)...)), name, link)
	dark := b.darkArea()
	b.calm()
	b.repair("storm", longRepairLength, func(from time.Duration) {
		b.cutPower(from, dark)
		b.rollCall(from, from+longRepairLength+calmLength, dark)
	})
	b.repair("return", longRepairLength, func(from time.Duration) { b.restorePower(from, dark, dark) })
}

// sharedChannels gives most feeders one channel each, of 1 to 2 Mbit/s.
func sharedChannels(b *builder) {
	link := scenario.FieldLink()
	link.Shared, link.KbitPerSecond = true, math.Round(b.between(1000, 2000))
	b.stormOnFeeders(b.between(0.5, 1), "channel", link)
}

// smallMTU has one gateway behind such a link ask enough to fill its datagrams.
func smallMTU(b *builder) {
	link := scenario.FieldLink()
	link.MTU = pickOne(b.random, 576, 576+b.random.IntN(600))
	b.stormOnFeeders(b.between(0.2, 0.5), "tunnel", link)
	center := pickOne(b.random, b.Groups["tunnel"]...)
	b.loads = append(b.loads, load{to: calmLength, perSecond: 120, pick: func(c *clients) scenario.Request {
		request := lookup(c.fleet[c.random.IntN(len(c.fleet))].ID, "center")
		request.Origin = center
		return request
	}})
}
