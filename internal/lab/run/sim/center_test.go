package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestAControlCenterWithARaisedBudgetGetsThousandsOfAnswersASecond(t *testing.T) {
	t.Parallel()
	const perSecond = 4000
	f, nodes := newFleet(t, Settings{Seed: 1}, crowdFleet)
	wide := FieldLink
	wide.KbitS *= 100
	center := f.Add(idSpacing*crowdFleet/2+1, wide)
	center.Config.Budget = 1024
	f.must(f.Converge(f.Nodes()))

	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, crowdFleet-1)
	var calls []*Call
	for i := range 3 * perSecond {
		calls = append(calls, LookupCall(nodes[popularity.Uint64()*77%crowdFleet].ID()))
		center.Ask(f.Now()+time.Duration(i)*time.Second/perSecond, calls[i])
	}
	f.mustMostlyGet(search.Found, 0, f.finish(calls))
	if slices.ContainsFunc(nodes, func(n *Node) bool { return n.Meter().PeakDatagrams > gateway.DefaultBudget }) {
		t.Error("a field gateway passed its budget")
	}
}

// Those marks sent its lookups through keepers, which rest between their calls.
func TestACenterIsNotHeldUpByTheMarksThatABusyMomentLeaves(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 60)
	center, busy := nodes[0], nodes[30:35]
	center.Config.Budget = 1024
	f.must(f.Converge(nodes))
	for _, n := range busy {
		for range 10 {
			n.Pause()
			f.RunFor(700 * time.Millisecond)
			n.Resume()
			f.RunFor(10 * time.Millisecond)
		}
	}
	f.RunFor(10 * time.Second)
	for _, n := range busy {
		f.mustFind(center, n)
		var waits []time.Duration
		for _, call := range f.finish(f.schedule(time.Second, 20, nodes[:1], *LookupCall(n.ID()))) {
			waits = append(waits, call.Ended-call.Began)
		}
		const twoRoundTrips = 180 * time.Millisecond
		if slices.Sort(waits); waits[len(waits)/2] > twoRoundTrips {
			t.Errorf("lookups of %v took %v", n.ID(), waits)
		}
	}
}
