package census

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
)

func TestAnEstimateJustUnderHalfCountsOnlyIfNeighborsBearItOut(t *testing.T) {
	const size, someSteps = 1000, 120
	for name, c := range map[string]struct {
		reach          Reach
		voters, silent int
		alone          bool
	}{
		"all count more":     {reach: Reach{Now: 450, Before: size}, alone: true},
		"a few count as few": {reach: Reach{Now: 450, Before: size}, voters: 4, alone: true},
		"many count as few":  {reach: Reach{Now: 450, Before: size}, voters: 8},
		"many are silent":    {reach: Reach{Now: 450, Before: size}, silent: 8},
		"it is far under":    {reach: Reach{Now: 350, Before: size}},
		"the fleet is small": {reach: Reach{Now: 90, Before: 200}},
	} {
		r := repairtest.NewRig(100, repairtest.Span(1, 21, 1)...)
		for i, n := range r.Table.Neighbors {
			if n.Joining = false; i < c.voters {
				HearVote(n, someSteps)
			} else if i < c.silent {
				r.Doubt(n.ID)
			}
		}
		census := Census{self: &r.Self, table: &r.Table}
		if census.dipsAlone(c.reach) != c.alone {
			t.Errorf("%s: got %v", name, !c.alone)
		}
	}
}
