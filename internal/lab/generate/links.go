package generate

import (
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
