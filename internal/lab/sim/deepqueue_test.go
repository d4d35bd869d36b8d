package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Such a link loses nothing, and its late echoes brought ever more tries, which kept it full for minutes.
func TestAGatewayDoesNotKeepADeepQueueFull(t *testing.T) {
	t.Parallel()
	const size, place, calm = 60, 14, 30 * time.Second
	causes := map[string]func(f fleet, slow *Node, radio link.Profile){
		"its first start": func(f fleet, slow *Node, radio link.Profile) {
			others := except(f.Nodes(), slow)
			f.must(f.Converge(others))
			setLink(slow, radio)
			slow.Start(others[0].Address())
		},
		"a start with the rate of a faster link": func(f fleet, slow *Node, radio link.Profile) {
			f.must(f.Converge(f.Nodes()))
			f.RunFor(time.Minute)
			slow.Stop()
			f.RunFor(3 * time.Second)
			setLink(slow, radio)
			slow.Start(f.Nodes()[0].Address())
		},
		"its own clients": func(f fleet, slow *Node, radio link.Profile) {
			f.must(f.Converge(f.Nodes()))
			f.RunFor(10 * time.Second)
			setLink(slow, radio)
			f.finish(f.schedule(10*time.Second, 100, []*Node{slow}, *LookupCall(f.Nodes()[0].ID())))
		},
		"a crowd": func(f fleet, slow *Node, radio link.Profile) {
			f.must(f.Converge(f.Nodes()))
			f.RunFor(10 * time.Second)
			setLink(slow, radio)
			f.finish(f.schedule(10*time.Second, 100, except(f.Nodes(), slow), *LookupCall(slow.ID())))
		},
	}
	for name, cause := range causes {
		for seed, queueMs := range []float64{3000, 5000, 10_000, 10_000, 3000, 5000, 10_000, 10_000} {
			t.Run(fmt.Sprintf("%s, %v ms", name, queueMs), func(t *testing.T) {
				t.Parallel()
				f := fleet{NewWorld(Settings{Seed: uint64(seed)}), t}
				for i := range size {
					f.Add(skipplus.ID((i+1)*idSpacing), link.Profile{DelayMs: 0.5}) // the others' tries are closest on a fast network
				}
				nodes := f.Nodes()
				cause(f, nodes[place], link.Profile{DelayMs: float64(seed % 2 * 150), KbitS: 64, QueueMs: queueMs})
				f.RunFor(calm)

				others, feeder := except(nodes, nodes[place]), skipplus.Range{From: nodes[place-3].ID(), To: nodes[place+3].ID()}
				lookups := f.schedule(calm, 1, others, *LookupCall(nodes[place].ID()))
				ranges := f.schedule(calm, 1, others, *RangeCall(feeder))
				f.mustMostlyGet(search.Found, 0, f.finish(lookups))
				f.mustMostlyGet(search.Complete, 0, f.finish(ranges))
				f.mustSettle(nodes)
			})
		}
	}
}
