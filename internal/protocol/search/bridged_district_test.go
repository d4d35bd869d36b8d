package search_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// askIntoABlockedDistrict drops what 11 of 36 gateways send to 24 others. The 36th is a slow bridge, and nobody dies.
// Those outside then look up those inside, and it counts the outcomes.
func askIntoABlockedDistrict(t *testing.T, seed uint64) map[search.Outcome]int {
	t.Helper()
	const gap, period = 50 * time.Millisecond, 6 * time.Second
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	for id := range uint64(36) {
		world.Add(skipplus.ID(1000*(id+1)+seed), sim.FieldLink)
	}
	nodes := world.Nodes()
	if err := world.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	inside, bridge, outside := slices.Concat(nodes[:9], nodes[10:12]), nodes[9:10], nodes[12:]
	world.Degrade(bridge, link.Profile{DelayMs: 700})
	world.RunFor(time.Minute)
	world.Block(inside, outside)

	var calls []*sim.Call
	for after := time.Duration(0); after < period; after += gap {
		call := sim.LookupCall(inside[random.IntN(len(inside))].ID())
		call.Timeout = 10 * time.Second
		outside[random.IntN(len(outside))].Ask(world.Now()+after, call)
		calls = append(calls, call)
	}
	world.RunFor(period)
	if !world.Await(calls...) {
		t.Fatal("a lookup never ended")
	}
	outcomes := map[search.Outcome]int{}
	for _, call := range calls {
		outcomes[call.Answer.Outcome]++
	}
	return outcomes
}

func TestNobodyBehindASlowBridgeIsDeniedAsTheBlockBegins(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		if denials := askIntoABlockedDistrict(t, seed)[search.NotFound]; denials > 0 {
			t.Errorf("seed %d: %d denials", seed, denials)
		}
	}
}
