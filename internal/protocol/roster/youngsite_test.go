package roster_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// Such a site has over three quarters of the merged roster, as an old copy of the fleet's would.
func TestALargeYoungSiteThatRestartsIntoASmallOldFleetKeepsItsDead(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world := sim.NewWorld(sim.Settings{Seed: seed})
			fleet, site := smallFleet(t, world, 1000, 6), smallFleet(t, world, 5000, 40)
			for _, n := range fleet {
				n.Save()
				n.PowerCut()
				n.SetGeneration(60)
				n.Start()
			}
			living, dead := site[:39], site[39]
			dead.PowerCut()
			world.RunFor(time.Minute)
			for _, n := range living {
				n.Stop()
			}
			world.RunFor(time.Second)
			for _, n := range living {
				n.Start(fleet[0].Address())
			}
			world.RunFor(time.Minute)
			if count := silentAt(world, dead.ID()); count != len(world.Up()) {
				t.Errorf("%d of %d name it", count, len(world.Up()))
			}
		})
	}
}
