package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// farLink gives about this round trip to a gateway on a field link.
func farLink(roundTrip time.Duration) link.Profile {
	far := FieldLink
	far.DelayMs = float64(roundTrip.Milliseconds())/2 - FieldLink.DelayMs
	return far
}

func TestASurvivorIsTimedByItsOwnRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			f, nodes := convergedFleet(t, 60)
			survivor := nodes[30]
			setLink(survivor, farLink(roundTrip))
			f.RunFor(2 * time.Minute)
			dead := slices.DeleteFunc(except(nodes, survivor), func(n *Node) bool { return !holds(survivor, n) })
			for _, n := range except(slices.Concat(dead[1:], nodes[20:40]), survivor, dead[0]) {
				n.PowerCut()
			}
			if !f.RunUntil(repairLimit, f.Exact) {
				t.Fatal(f.Differences())
			}
			f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool { return e.Kind == base.EventPeerLost })
			lookup := *LookupCall(survivor.ID())
			lookup.Timeout = gateway.DefaultTimeout * (roundTrip / time.Second)
			f.mustNeverGet(search.NotFound, f.finish(f.schedule(time.Minute, 10, except(f.Up(), survivor), lookup)))
		})
	}
}

func TestAGatewayJoinsOverTheLongestRoundTripPromised(t *testing.T) {
	f, nodes := convergedFleet(t, 60)
	joiner := f.Add(nodes[30].ID()+1, farLink(3*time.Second))
	joiner.Start(nodes[0].Address())
	f.mustJoin(joiner)
	if !f.RunUntil(repairLimit, f.Exact) {
		t.Fatal(f.Differences())
	}
}

func TestEveryAllowedBudgetConvergesAmongDefaultOnes(t *testing.T) {
	for _, round := range []time.Duration{time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, budget := range []int{gateway.MinBudget, gateway.DefaultBudget, gateway.MaxBudget} {
			t.Run(fmt.Sprint(budget, " in ", round), func(t *testing.T) {
				f, nodes := convergedFleet(t, 300)
				f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool { return e.Kind == base.EventPeerLost })
				odd := f.Add(nodes[150].ID()+1, FieldLink)
				odd.Config.Round, odd.Config.Budget = round, budget
				odd.Start(nodes[0].Address())
				f.keepAsking(repairLimit, nodes, odd.ID())
				if !f.Exact() || !odd.Status().Joined {
					t.Fatal(f.Differences())
				}
			})
		}
	}
}
