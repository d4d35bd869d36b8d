package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var blockRuns = flag.Int("block-runs", 24, "how many fleets each test of one blocked gateway plays; more find rarer denials")

// The tries that meet the block say nothing of a fade that begins after them.
func TestAGatewayThatOneNeighborReachesOutlastsAFadeAtAnyMoment(t *testing.T) {
	for delay := time.Duration(0); delay < 800*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			f, nodes := convergedFleet(t, fieldFleet)
			target := nodes[len(nodes)/2]
			neighbors := neighborsOf(target, nodes)
			f.RunFor(20 * time.Second)
			f.cut([]*Node{target}, except(nodes, target, neighbors[0]))
			calls := f.schedule(4*time.Second, 10, neighbors[1:], *LookupCall(target.ID()))
			f.RunFor(delay)
			mend := f.Degrade([]*Node{target}, link.Profile{Loss: 1})
			f.RunFor(1450 * time.Millisecond)
			mend()
			f.mustNeverGet(search.NotFound, f.finish(calls))
		})
	}
}

// This guards the margin that a verdict leaves for the witness's tries. With 0.14 s less, one run in 50 denies:
// so use -block-runs=128 after any change to the waits of a verdict.
func TestAVerdictLeavesTheOnlyWayTimeAfterAFade(t *testing.T) {
	for _, storm := range []bool{false, true} {
		for run := range *blockRuns {
			t.Run(fmt.Sprintf("storm=%t/%d", storm, run), func(t *testing.T) {
				t.Parallel()
				blockAndFade(t, run, storm)
			})
		}
	}
}

// blockAndFade leaves a gateway one neighbor, and then fades it. In a storm, a fifth of the others die as the block begins.
func blockAndFade(t *testing.T, run int, storm bool) {
	f, nodes := newFleet(t, Settings{Seed: uint64(run + 1)}, 100)
	f.must(f.Converge(nodes))
	target := nodes[30+run%40]
	neighbors := neighborsOf(target, nodes)
	way := neighbors[run%len(neighbors)]
	f.cut([]*Node{target}, except(nodes, target, way))
	for i, n := range nodes {
		if storm && i%5 == 0 && n != target && n != way {
			n.PowerCut()
		}
	}
	askers := slices.DeleteFunc(except(neighbors, way), func(n *Node) bool { return !n.Up() })
	calls := f.schedule(4*time.Second, 10, askers, *LookupCall(target.ID()))
	f.RunFor(time.Duration(run%16) * 50 * time.Millisecond)
	mend := f.Degrade([]*Node{target}, link.Profile{Loss: 1})
	f.RunFor(safety.LongestFade)
	mend()
	f.mustNeverGet(search.NotFound, f.finish(calls))
}

func TestGatewaysThatRunOnlyEveryFadeAreKeptAndKeepOthers(t *testing.T) {
	f, nodes := convergedFleet(t, 100)
	starved := nodes[30:60]
	f.forbidEvictions()
	calls := f.schedule(30*time.Second, 10, except(nodes, starved...), *LookupCall(starved[10].ID()))
	for range 20 {
		for _, n := range starved {
			n.Pause()
		}
		f.RunFor(1490 * time.Millisecond)
		for _, n := range starved {
			n.Resume()
		}
		f.RunFor(10 * time.Millisecond)
	}
	if !warns(starved[10], base.WarnShortOfCPU) || warns(starved[10], base.WarnLossyLink) || warns(nodes[29], base.WarnLossyLink) {
		t.Errorf("it warns of %v, and a gateway beside the machine of %v", starved[10].Status().Warnings, nodes[29].Status().Warnings)
	}
	f.mustNeverGet(search.NotFound, f.finish(calls))
	f.mustSettle(nodes)
}
