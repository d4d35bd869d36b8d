package roster_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// An agent's first outage list rests on this.
func TestALookupDeniesNoJoinerThatItsRosterHasHadForEightSeconds(t *testing.T) {
	eachGrid(t, func(g grid) {
		origin := g.Nodes()[0]
		for i := range 8 {
			slow := sim.FieldLink
			slow.DelayMs += float64(480 * (i % 4))
			if i >= 4 {
				slow.Loss = 0.3
			}
			joiner := g.Add(feeder(i).From+77, slow)
			joiner.Start(g.Nodes()[40].Address())
			listed := g.RunUntil(2*time.Minute, func() bool {
				roster, _ := origin.TrustedRoster()
				return roster.Known.Has(joiner.ID())
			})
			g.RunFor(8 * time.Second)
			if answer := origin.Lookup(joiner.ID()); !listed || answer.Outcome == search.NotFound {
				t.Errorf("with a delay of %v ms, it is listed: %t, and %+v", slow.DelayMs, listed, answer)
			}
		}
	})
}
