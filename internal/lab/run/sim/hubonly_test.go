package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// hubOnlyFleet starts two feeders of ten, in which all but the first two gateways reach only those. Ids of full length make its datagrams as large as real ones.
func hubOnlyFleet(t *testing.T, seed uint64, random *rand.Rand) fleet {
	t.Helper()
	f := fleet{NewWorld(Settings{Seed: seed}), t}
	for i := range uint64(20) {
		f.Add(skipplus.ID(1<<56|(1+i/10)<<48|(i%10+1)*16+random.Uint64N(8)), link.Profile{DelayMs: 0.5})
	}
	hubs, spokes := f.Nodes()[:2], f.Nodes()[2:]
	for _, n := range spokes {
		f.Block([]*Node{n}, except(spokes, n))
	}
	for _, n := range f.Nodes() {
		n.Start(hubs[0].Address(), hubs[1].Address())
		f.RunFor(20 * time.Millisecond)
	}
	joining := func(n *Node) bool { return !n.Status().Joined }
	if !f.RunUntil(90*time.Second, func() bool { return !slices.ContainsFunc(f.Nodes(), joining) && f.Exact() }) {
		t.Fatal(f.Differences())
	}
	return f
}

func TestAFleetThatReachesOnlyTwoHubsGetsOverItsStart(t *testing.T) {
	t.Parallel()
	const gap, calmAfter, lasts, feeder = 50 * time.Millisecond, 2 * time.Minute, 150 * time.Second, 1<<48 - 1
	for _, seed := range []uint64{0, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			f := hubOnlyFleet(t, seed, random)
			nodes := f.Nodes()
			origins := append(slices.Repeat(nodes[:1], 10), nodes...)
			var late []*Call
			for at := time.Duration(0); at < lasts; at += gap {
				id := nodes[random.IntN(len(nodes))].ID()
				call := LookupCall(id)
				if kind := random.Float64(); kind > 0.83 {
					call = RangeCall(skipplus.Range{From: id &^ feeder, To: id | feeder})
				} else if kind > 0.75 {
					call = LookupCall(id + 8)
				}
				call.Timeout = 3 * time.Second
				if origins[random.IntN(len(origins))].Ask(f.Now()+at, call); at >= calmAfter {
					late = append(late, call)
				}
			}
			f.RunFor(lasts + 4*time.Second)
			asked := len(late)
			if refused := len(slices.DeleteFunc(late, func(c *Call) bool { return c.Answer.Outcome != search.Retry })); refused > asked/10 {
				t.Errorf("%d of %d requests were refused after %v", refused, asked, calmAfter)
			}
		})
	}
}
