package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestEveryLookupIsFoundThirtySecondsAfterJunkInEveryVariable(t *testing.T) {
	const quiet, spacing = 30 * time.Second, 15 * time.Millisecond
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: seed + 1}, crowdFleet)
			f.must(f.Converge(nodes))
			for _, n := range nodes {
				n.Scramble(pointersTo([]*Node{nodes[59], nodes[60], nodes[61], nodes[89], nodes[150], nodes[149]}))
			}
			began := f.Now()
			joined := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.Status().Joined })
			var calls []*Call
			for i := range 3300 {
				calls = append(calls, LookupCall(joined[(i+1+i/len(joined)*7)%len(joined)].ID()))
				joined[i%len(joined)].Ask(began+time.Duration(i)*spacing, calls[i])
			}
			for _, call := range f.finish(calls) {
				if at := call.Began - began; at >= quiet && call.Answer.Outcome != search.Found {
					t.Errorf("after %v, %v looked up %v: %v", at, call.Origin.ID(), call.Range.From, call.Answer.Outcome)
				}
			}
		})
	}
}

func TestAnIsolatedGatewaySlowsItsKnocks(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	for _, n := range nodes[1:] {
		n.PowerCut()
	}
	f.RunFor(70 * time.Second)
	if rate := f.bytesPerSecond(time.Minute); rate > 100 {
		t.Errorf("it sends %.0f bytes a second", rate)
	}
}
