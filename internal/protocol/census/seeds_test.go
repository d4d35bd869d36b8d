package census_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestNewcomersThatWaitForASilentSeedSaySoAndJoinOnceItAnswers(t *testing.T) {
	world, grid := converged(t, 8)
	first, second := world.Add(1, sim.FieldLink), world.Add(2, sim.FieldLink)
	heal := world.Block([]*sim.Node{first, second}, grid[:1])
	first.Start(grid[0].Address())
	second.Start(first.Address())
	world.RunFor(2 * time.Minute)
	for n, want := range map[*sim.Node]base.Warning{first: {Code: base.WarnSilentSeed, Peer: grid[0].Address()}, second: {Code: base.WarnSilentSeed}} {
		if status := n.Status(); status.Joined || !slices.Contains(status.Warnings, want) {
			t.Errorf("%v has joined: %v, and warns %v", n.ID(), status.Joined, status.Warnings)
		}
	}
	heal()
	world.RunFor(30 * time.Second)
	if status := second.Status(); !status.Joined || len(status.Warnings) > 0 {
		t.Errorf("after the heal, it has joined: %v, and warns %v", status.Joined, status.Warnings)
	}
}
