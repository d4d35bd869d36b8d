package census_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestTheMarkOutlastsAnyTimeAndEndsWhenTheMissingAreRetired(t *testing.T) {
	for name, waits := range map[string][]time.Duration{
		"a_day":                   {25 * time.Hour},
		"until_their_ids_expired": {25 * time.Hour, roster.GenerationLasts, 25 * time.Hour, roster.GenerationLasts},
	} {
		t.Run(name, func(t *testing.T) { playLongPartition(t, waits) })
	}
}

func playLongPartition(t *testing.T, waits []time.Duration) {
	world, nodes := converged(t, 40)
	world.RunFor(counted)
	left, missing := nodes[:8], nodes[8:]
	retire := func(ids ...skipplus.ID) {
		for _, id := range ids {
			left[0].WriteRetirements(register.Retirement(id, register.Reversed(0), 1))
		}
		world.RunFor(counted)
	}
	var strangers, missingIDs []skipplus.ID
	for _, n := range missing {
		strangers, missingIDs = append(strangers, n.ID()+1), append(missingIDs, n.ID())
	}
	retire(strangers...)
	world.Partition(left)
	world.RunFor(counted)
	for _, wait := range waits {
		for _, n := range left {
			n.JumpClock(wait)
		}
		world.RunFor(2 * counted)
	}
	for _, n := range left {
		n.Start(left[0].Address(), left[1].Address())
		world.RunFor(counted)
	}
	retire(missingIDs[:4]...)
	for _, n := range left {
		if denial := n.Lookup(missing[20].ID()); denial.Outcome == search.NotFound && !denial.Partitioned {
			t.Fatalf("%v denies a running gateway with no mark", n.ID())
		}
	}
	retire(missingIDs[4:]...)
	if denial := left[3].Lookup(missing[20].ID()); warned(left) > 0 || denial.Outcome != search.NotFound || denial.Partitioned {
		t.Errorf("once all are retired, %d are still warned, and one answers %+v", warned(left), denial)
	}
}

func TestTheMarkReturnsWhenTheRetirementsEnd(t *testing.T) {
	world, nodes := converged(t, 40)
	world.RunFor(counted)
	left, version := nodes[:8], uint64(0)
	world.Partition(left)
	for _, marked := range []int{0, len(left)} {
		version = register.Reversed(version)
		for _, n := range nodes[len(left):] {
			left[0].WriteRetirements(register.Retirement(n.ID(), version, 1))
		}
		if world.RunFor(2 * counted); warned(left) != marked {
			t.Errorf("%d are warned, want %d", warned(left), marked)
		}
	}
}

// The roster no longer has the ids of the missing, so it cannot show whose a retirement is.
func TestRetiredLeavesEndNoMark(t *testing.T) {
	world, nodes := converged(t, 40)
	world.RunFor(counted)
	left, missing := nodes[:8], nodes[8:]
	world.Partition(left)
	world.RunFor(counted)
	var leaves []*sim.Node
	for _, n := range nodes {
		leaf := world.Add(n.ID()+1, sim.FieldLink)
		leaf.MakeLeaf(sim.LeafSettings{Keepalive: time.Minute})
		leaves = append(leaves, leaf)
	}
	var unexpired []skipplus.ID
	for _, n := range left {
		n.Save()
		n.PowerCut()
		unexpired = append(unexpired, n.ID())
	}
	sim.GiveLeafLists(left, leaves)
	for _, n := range left {
		n.SetRoster(unexpired)
		n.Start(left[0].Address(), left[1].Address())
	}
	retire := func(some []*sim.Node) {
		for _, n := range some {
			left[0].WriteRetirements(register.Retirement(n.ID(), register.Reversed(0), 1))
		}
		world.RunFor(2 * counted)
	}
	world.RunFor(counted)
	retire(missing[:1])
	if retire(leaves); warned(left) != len(left) {
		t.Errorf("only %d are still warned", warned(left))
	}
	if retire(missing[1:]); warned(left) > 0 {
		t.Errorf("once the members are retired too, %d are still warned", warned(left))
	}
}
