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
