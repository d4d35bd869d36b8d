package sim

import (
	"fmt"
	"slices"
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

func TestASteadyLoadIsAnsweredBehindADeepQueue(t *testing.T) {
	t.Parallel()
	const size, place, seeds, period, adapt = 30, 14, 4, 90 * time.Second, 30 * time.Second
	loads := map[string]func(f fleet, slow *Node, others []*Node, feeder skipplus.Range){
		"its own clients": func(f fleet, slow *Node, others []*Node, _ skipplus.Range) {
			for _, target := range others { // ids that nobody has, and more than the link carries, as in a batch
				f.schedule(period, 2, []*Node{slow}, *LookupCall(target.ID() + 1))
				f.RunFor(17 * time.Millisecond)
			}
		},
		"a crowd": func(f fleet, slow *Node, others []*Node, feeder skipplus.Range) {
			f.schedule(period, 40, others, *LookupCall(slow.ID()))
			f.schedule(period, 5, others, *RangeCall(feeder))
		},
	}
	for name, load := range loads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds) {
				f := fleet{NewWorld(Settings{Seed: seed}), t}
				for i := range size {
					f.Add(skipplus.ID((i+1)*idSpacing), link.Profile{DelayMs: 0.5})
				}
				nodes := f.Nodes()
				slow, others := nodes[place], except(nodes, nodes[place])
				f.must(f.Converge(nodes))
				setLink(slow, link.Profile{KbitS: 64, QueueMs: 10_000})
				f.RunFor(adapt)
				load(f, slow, others, skipplus.Range{From: nodes[place-3].ID(), To: nodes[place+3].ID()})
				f.RunFor(adapt)
				probes := f.finish(f.schedule(period-adapt, 1, others, *LookupCall(slow.ID())))
				made := len(probes)
				if refused := slices.DeleteFunc(probes, func(c *Call) bool { return c.Answer.Outcome == search.Found }); len(refused) > 0 {
					t.Errorf("seed %d: %d of %d lookups did not find it", seed, len(refused), made)
				}
			}
		})
	}
}
