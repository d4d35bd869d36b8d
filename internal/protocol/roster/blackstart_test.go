package roster_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Old disks come back first, so newcomers that they never knew keep arriving. Later disks have all of those at once.
func TestRostersAreTrustedThroughABlackStartThatNeverStopsBringingNewIDs(t *testing.T) {
	t.Parallel()
	const listed, running, newcomerOneIn, startGap, trustedAfter = 4000, 400, 10, 100 * time.Millisecond, 12 * time.Second
	world := sim.NewWorld(sim.Settings{Seed: 1})
	var old, all []skipplus.ID
	for i := range skipplus.ID(listed) {
		if all = append(all, 16*(i+1)); i%newcomerOneIn < newcomerOneIn-1 {
			old = append(old, all[i])
		}
	}
	for _, id := range all[:running] {
		world.Add(id, sim.FieldLink)
	}
	nodes := world.Nodes()
	if err := world.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	for _, n := range nodes {
		n.PowerCut()
	}
	began := world.Now()
	for i, n := range nodes {
		switch {
		case i >= running/2:
			n.SetRoster(all)
		case slices.Contains(old, n.ID()):
			n.SetRoster(old)
		default:
			n.SetDisk(nil)
		}
		n.Start(nodes[0].Address(), nodes[max(i-1, 0)].Address())
		world.RunFor(startGap)
		trusted := 0
		for _, other := range nodes[:i] {
			if _, trusts := other.TrustedRoster(); trusts {
				trusted++
			}
		}
		if world.Now() > began+trustedAfter && trusted < i/10 {
			t.Fatalf("at %v, %d of %d rosters are trusted", world.Now()-began, trusted, i)
		}
	}
}
