package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Whoever had once helped with a lookup of it called it directly from then on, at twenty times what its link carries.
func TestACrowdForAGatewayOnANarrowLinkIsAnsweredInSeconds(t *testing.T) {
	t.Parallel()
	const first, last, slowest = 90, 110, 4 * time.Second
	f, narrow := fleet{NewWorld(Settings{Seed: 1}), t}, FieldLink
	narrow.DelayMs, narrow.JitterMs, narrow.KbitS = 120, 90, 64
	for i := range crowdFleet {
		profile := FieldLink
		if i >= first && i < last {
			profile = narrow
		}
		f.Add(skipplus.ID((i+1)*idSpacing), profile)
	}
	nodes := f.Nodes()
	f.must(f.Converge(nodes))
	f.RunFor(10 * time.Second)
	model := LookupCall(nodes[100].ID())
	model.Timeout = slowest
	calls := f.finish(f.schedule(10*time.Second, crowdRate, except(nodes, nodes[first:last]...), *model))

	f.mustKeepBudget()
	f.mustMostlyGet(search.Found, 0, calls)
}
