package roster_test

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// namedAfterAnOldDiskReturns has eight gateways run, and lose one. Another is off for weeks, while six come to be among 30 whose rosters lack the dead one.
// It reports whether all name the dead one once that disk is back.
func namedAfterAnOldDiskReturns(t *testing.T) bool {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1})
	early := smallFleet(t, world, 1000, 8)
	dead, off := early[0], early[1]
	dead.PowerCut()
	off.Stop()
	smallFleet(t, world, 9000, 24)
	running := world.Up()
	var ids []skipplus.ID
	for _, n := range running {
		n.Save()
		n.PowerCut()
		ids = append(ids, n.ID())
	}
	for _, n := range running {
		n.SetRoster(ids)
		n.SetGeneration(60)
		n.Start(running[0].Address(), running[len(running)-1].Address())
	}
	world.RunFor(2 * time.Minute)
	off.Start(running[0].Address())
	world.RunFor(2 * time.Minute)
	count := silentAt(world, dead.ID())
	if count != 0 && count != len(world.Up()) {
		t.Errorf("%d of %d name it", count, len(world.Up()))
	}
	return count > 0
}

// The eight were the fleet's first, and its rosters have let that id expire.
func TestADiskFromTheFleetsEarlyDaysBringsNoExpiredIDBack(t *testing.T) {
	var shown error
	if namedAfterAnOldDiskReturns(t) {
		shown = errors.New("all name the expired id again")
	}
	knownbug.Always(t, "r005-old-disk-brings-expired-ids", shown)
}

// The eight were a site with no backhaul, and the six have joined the fleet with new disks. Every disk and datagram is as above.
func TestTheOnlyDiskThatKnowsOfASitesDeadBringsThemToTheFleet(t *testing.T) {
	if !namedAfterAnOldDiskReturns(t) {
		t.Error("nobody names it")
	}
}
