package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Echoes, and the probes that prove its own link, can fill such a budget for ever. The dead must be tried all the same.
func TestTheSmallestBudgetIsRepairedAfterItsNeighborsDieAndMove(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: seed}, 30)
			frugal := nodes[15]
			frugal.Config.Round, frugal.Config.Budget = time.Second, gateway.MinBudget
			f.must(f.Converge(nodes))
			for i, n := range neighborsOf(frugal, nodes) {
				if i%3 > 0 {
					n.PowerCut()
				}
				if i%3 > 1 {
					n.Readdress(f.Address(100 + i))
					n.Start()
				}
			}
			if !f.RunUntil(repairLimit, f.Settled) {
				t.Error(f.Differences())
			}
		})
	}
}

// Such a gateway leaves others' queries to go around it, but here there is no way around.
func TestAJoinerIsAdmittedByALoneNeighborWithTheSmallestBudget(t *testing.T) {
	for seed := range uint64(4) {
		f, nodes := newFleet(t, Settings{Seed: seed}, 2)
		nodes[1].Config.Round, nodes[1].Config.Budget = time.Second, gateway.MinBudget
		f.must(f.Converge(nodes))
		nodes[0].PowerCut()
		nodes[0].Start()
		if !f.RunUntil(repairLimit, f.Settled) {
			t.Errorf("seed %d: %s", seed, f.Differences())
		}
	}
}

// It would need minutes to try them all, so it hands them on untried.
func TestTheSmallestBudgetIsRidOfManyJunkPointersInTime(t *testing.T) {
	f, nodes := newFleet(t, Settings{Seed: 1}, 30)
	frugal := nodes[15]
	frugal.Config.Round, frugal.Config.Budget = time.Second, gateway.MinBudget
	f.must(f.Converge(nodes))
	for i := range 100 {
		frugal.Introduce(wire.Pointer{ID: nodes[i%len(nodes)].ID() + 1 + skipplus.ID(i), Address: f.Address(100 + i)})
	}
	if !f.RunUntil(repairLimit, f.Settled) {
		t.Error(f.Differences())
	}
}
