package roster_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// Its id has expired in the fleet, and the others' disks had it all along. So they cannot tell it from one that has stayed dead.
func TestOneThatRanAndDiedAmongOldDisksBeforeTheirBackhaulIsNamed(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1})
	early := startCenters(world, 1000, 12, nil)
	island := early[8:]
	for _, n := range island {
		n.Save()
		n.PowerCut()
	}
	startCenters(world, 9000, 24, early[0])
	letWeeksPass(world, 3*7*24*time.Hour)
	heal := world.Partition(island)
	for _, n := range island {
		n.Start(early[0].Address())
	}
	world.RunFor(3 * time.Minute)
	island[0].PowerCut()
	world.RunFor(2 * time.Minute)
	heal()
	world.RunFor(3 * time.Minute)
	if count := silentAt(world, island[0].ID()); count != len(world.Up()) {
		t.Errorf("%d of %d name it", count, len(world.Up()))
	}
}
