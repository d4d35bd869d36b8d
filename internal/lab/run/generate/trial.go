package generate

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// trial is one sitting on a rig of six zones: the moving storm, a cut of the first two zones, and a power loss in the fifth.
// Unless scripted, it has only the load of the last two. Their phases allow half a minute for a fault to reach every machine.
func trial(scripted bool) func(*builder) {
	const (
		zones                                    = 6
		linksLength, outageLength, restartLength = time.Minute, 50 * time.Second, 70 * time.Second
	)
	return func(b *builder) {
		stormFront(false)(b)
		b.usualRequest = (*clients).fieldRequest
		if !scripted {
			// The merge adds a phase for each fault from outside.
			end := b.Length + 2*linksLength + outageLength + restartLength
			b.loads, b.Length = append(b.loads, b.fieldLoad(b.Length, end, 1)), end
			return
		}
		size := len(b.fleet)
		b.group("third", places(0, 2*size/zones))
		b.repair("split", linksLength, func(from time.Duration) { b.onLinks(from, scenario.OpPartition, "third") })
		b.repair("heal", linksLength, func(from time.Duration) { b.onLinks(from, scenario.OpHeal, "third") })
		dark := b.group("outage", places(4*size/zones, 5*size/zones))
		b.repair("outage", outageLength, func(from time.Duration) { b.cutPower(from, dark) })
		b.chooseHubs(b.others(dark))
		b.repair("restart", restartLength, func(from time.Duration) { b.restorePower(from, dark, dark) })
	}
}
