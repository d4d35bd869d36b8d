package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Half of a new fleet has one seed and half another. The only link between the halves is that the first seed calls the second,
// which cannot be reached for a while.
func TestHalvesOfANewFleetDenyNobodyWhileOneSeedStillCallsTheOther(t *testing.T) {
	for _, apart := range []time.Duration{3 * time.Second, 12 * time.Second} {
		t.Run(apart.String(), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: 1}, 160)
			var halves [2][]*Node
			for i, n := range nodes {
				halves[i%2] = append(halves[i%2], n)
			}
			seeds, heal := nodes[80:82], f.Partition(halves[0])
			seeds[0].Start(seeds[1].Address())
			seeds[1].Start()
			for i, half := range halves {
				for _, n := range except(half, seeds...) {
					n.Start(seeds[i].Address())
				}
			}
			f.mustNeverGet(search.NotFound, f.askAmongTheAcknowledged(apart, heal))
		})
	}
}

// askAmongTheAcknowledged has them look up the latest of them until all are, and heals at a time.
func (f fleet) askAmongTheAcknowledged(apart time.Duration, heal func()) []*Call {
	f.t.Helper()
	var acknowledged []*Node
	f.OnEvent = func(_ time.Duration, n *Node, event base.Event) {
		if event.Kind == base.EventJoined {
			acknowledged = append(acknowledged, n)
		}
	}
	var calls []*Call
	for turn := 0; len(acknowledged) < len(f.Nodes()) || len(calls) < 100; turn++ {
		if f.RunFor(50 * time.Millisecond); f.Now() >= apart {
			heal()
		}
		if f.Now() > apart+15*time.Second {
			f.t.Fatalf("%d are acknowledged", len(acknowledged))
		}
		if count := len(acknowledged); count > 0 {
			calls = append(calls, LookupCall(acknowledged[count-1-turn%min(count, 8)].ID()))
			acknowledged[turn*7%count].Ask(0, calls[len(calls)-1])
		}
	}
	return f.finish(calls)
}
