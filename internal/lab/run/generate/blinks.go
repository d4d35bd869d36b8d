package generate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// blinking is storm-front, in which living gateways also fall silent and return for as long as the front moves.
func blinking(blinks func(b *builder, from, to time.Duration)) func(*builder) {
	return onRandomTerrain(func(b *builder) {
		stormFront(false)(b)
		front := b.Phases[1]
		blinks(b, front.From, front.LastFault)
	})
}

// feederGroup names a share of the feeders, and at least one.
func (b *builder) feederGroup(share float64) string {
	name := fmt.Sprintf("blink%d", len(b.Groups))
	b.group(name, slices.Concat(b.someFeeders(max(1, int(math.Round(share*float64(len(b.feeders))))))...))
	return name
}

// fades has scattered feeders pass nothing for a time that P8 covers.
func fades(b *builder, from, to time.Duration) {
	const longestMS, period, share = 1300, 3500 * time.Millisecond, 0.06
	for at := from; at < to-longestMS*time.Millisecond; at += period {
		group := b.feederGroup(share)
		b.onLinks(at, scenario.OpDegrade, group).Extra = scenario.Link{Loss: 1}
		b.onLinks(at+b.millis(400, longestMS), scenario.OpUndegrade, group)
	}
}

// siteOutages takes cell sites off the air, so that their gateways reach nobody, not even one another.
func siteOutages(b *builder, from, to time.Duration) {
	const longestMS, period, share = 12_000, 4 * time.Second, 0.03
	for at := from; at < to-longestMS*time.Millisecond; at += period {
		site, back := b.feederGroup(share), at+b.millis(5000, longestMS)
		for _, ends := range [][2]string{{site, scenario.GroupAll}, {scenario.GroupAll, site}} {
			b.onLinks(at, scenario.OpBlock, ends[0]).To = ends[1]
			b.onLinks(back, scenario.OpUnblock, ends[0]).To = ends[1]
		}
	}
}

// shortCuts cuts the same fifth of the feeders off, again and again.
func shortCuts(b *builder, from, to time.Duration) {
	const longestMS, period, share = 7000, 11 * time.Second, 0.2
	side := b.feederGroup(share)
	for at := from; at < to-longestMS*time.Millisecond; at += period {
		b.onLinks(at, scenario.OpPartition, side)
		b.onLinks(at+b.millis(3000, longestMS), scenario.OpHeal, side)
	}
}
