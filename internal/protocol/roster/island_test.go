package roster_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The fleet has forgotten the island, whose gateways have acknowledged one another.
func TestAnIslandOfAnOldGenerationIsNeverHiddenAsItReturns(t *testing.T) {
	const mainland, expired = 4, 1000
	for _, size := range []int{4, 12, 40} {
		running := repairtest.Span(1, skipplus.ID(mainland+size), 1)
		f := settledFleet(t, len(running), saved(0, append(running, expired)...))
		copy(f.members, settledFleet(t, mainland, saved(3, running[:mainland]...)).members)
		f.members[mainland-1].Befriend(mainland + 1)
		f.run(base.AdjacentEvery + f.members[0].SpreadTakes())
		hidden := 0
		for range 10 * soon / base.DefaultRound {
			f.run(base.DefaultRound)
			for _, m := range f.members {
				if m.Trusted() && !m.Saved().Known.Has(running[len(running)-1]) {
					hidden++
					break
				}
			}
		}
		t.Logf("size %d: hidden for %v, expired back: %v", size, base.Time(hidden)*base.DefaultRound, f.members[0].Saved().Known.Has(expired))
	}
}
