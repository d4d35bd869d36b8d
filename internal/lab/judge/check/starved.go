package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// P9's exception, as the manual states it.
const (
	// saysShortFor is how long after it last waited for the processor a gateway may still say that it is short of CPU.
	saysShortFor = 10 * time.Second
	// It may then be waited for loneStarvedWait longer, or sharedStarvedWait if another was short of CPU too.
	loneStarvedWait, sharedStarvedWait = 3 * time.Second, 20 * time.Second
)

// findSteals has each steal name the gateways on its machines for as long as it stands. That excuses their refusals, and no denial.
func (c *checker) findSteals() {
	for i, steal := range c.faults {
		if steal.Op != scenario.OpSteal {
			continue
		}
		held := span{steal.span.from, forever}
		for _, later := range c.faults[i:] {
			if later.Op == scenario.OpUnsteal && later.Group == steal.Group {
				held.to = later.span.to
				break
			}
		}
		for _, id := range c.scenario.OnMachinesOf(steal.Group) {
			l := &c.lives[c.places[id]]
			l.named(held)
			l.steals = append(l.steals, held)
		}
	}
}

// findStarvedSilences finds the waits of P9's exception: those for a gateway that fell silent just after it was short of CPU.
// The record does not show what it said, so a pause or a steal stands for that.
func (c *checker) findStarvedSilences(l *life) {
	for i, run := range l.awake {
		silence := span{run.to, forever}
		if i+1 < len(l.awake) {
			silence.to = l.awake[i+1].from
		}
		justBefore := l.sinceBoot(span{run.to - saysShortFor, run.to - 1}, run.to-1)
		if silence.to-silence.from <= longestFade || !l.starved(justBefore) {
			continue
		}
		wait, lately := loneStarvedWait, span{run.to - saysShortFor, run.to}
		for other := 0; other < len(c.lives) && wait == loneStarvedWait; other++ {
			if &c.lives[other] != l && c.lives[other].starved(lately) {
				wait = sharedStarvedWait
			}
		}
		l.starvedSilences.add(span{silence.from, min(silence.to, silence.from+wait)})
	}
}

func (l *life) starved(during span) bool {
	return l.pauses.touch(during) || slices.ContainsFunc(l.steals, during.touches)
}
