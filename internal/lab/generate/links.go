package generate

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/scenario"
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
	feeders := b.someFeeders(int(math.Ceil(b.between(0.2, 0.25) * float64(len(b.feeders)))))
	b.putOn(b.group("radio", slices.Concat(feeders...)), "radio", scenario.Link{
		Delay: b.millis(100, 120), Jitter: b.millis(140, 160), Loss: b.percent(2, 2.5), KbitPerSecond: float64(88 + b.random.IntN(9)),
	})
	b.repair("load", 2*time.Minute, func(time.Duration) {})
}
