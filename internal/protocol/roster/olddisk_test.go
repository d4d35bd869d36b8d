package roster_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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

// The eight were the fleet's first, and its rosters have let that id expire. The disk has no timeline, as under release 0.5.0.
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

// Here the fleet has timelines, which show whether the disk was in it, and when.
func TestADiskThatLeftThisFleetWeeksAgoBringsNoExpiredIDBack(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct {
		off         time.Duration
		site, named bool
		blackouts   int
	}{
		"long ago": {off: 3 * week}, "lately": {off: week, named: true}, "never": {off: 3 * week, site: true, named: true},
		"long before two blackouts": {off: 3 * week, blackouts: 2},
		"just before a blackout":    {off: week, blackouts: 1, named: true},
		"never, with a blackout":    {off: 3 * week, blackouts: 1, site: true, named: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := sim.NewWorld(sim.Settings{Seed: 1})
			var seed *sim.Node
			if c.site {
				seed = startCenters(world, 5000, 8, nil)[0]
			}
			early := startCenters(world, 1000, 8, nil)
			dead, off := early[0], early[1]
			dead.PowerCut()
			for _, n := range early[1:] {
				if n == off || c.site {
					n.Save()
					n.PowerCut()
				}
			}
			seed = cmp.Or(seed, early[2])
			startCenters(world, 9000, 24, seed)
			letWeeksPass(world, c.off)
			for range c.blackouts {
				blackOut(world)
			}
			off.Start(seed.Address())
			world.RunFor(2 * time.Minute)
			if count := silentAt(world, dead.ID()); c.named && count != len(world.Up()) || !c.named && count != 0 {
				t.Errorf("%d of %d name it", count, len(world.Up()))
			}
		})
	}
}

// Their disks have the fleet's timeline, so nothing hides how old they are. Some of them die before the backhaul is up.
func TestOldDisksThatStartBeforeTheirBackhaulBringNoExpiredIDBack(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := (oldIsland{grows: 24, dead: 1, restarts: seed%2 == 1}).play(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNorDoThoseThatLoseHalfOfTheirIsland(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "n-old-disks-on-an-island", errors.Join(oldIsland{grows: 24, dead: 3}.play(t, 0), oldIsland{grows: 24, dead: 3, restarts: true}.play(t, 0)))
}

// Their disks have most of the fleet's ids, and so pass for copies of its roster.
func TestOneThatDiedAmongOldDisksIsNamedThoughTheyRestart(t *testing.T) {
	t.Parallel()
	_ = oldIsland{dead: 1, restarts: true}.play(t, 0) // So small a fleet can leave one of them marked, which then passes on all its ids.
}

// oldIsland is five gateways of twelve, which are off for three weeks. The fleet grows meanwhile.
type oldIsland struct {
	grows    skipplus.ID
	dead     int
	restarts bool
}

// play demands that the island's dead are named, and returns an error if an expired id is too.
func (c oldIsland) play(t *testing.T, number uint64) error {
	world := sim.NewWorld(sim.Settings{Seed: number})
	early := startCenters(world, 1000, 12, nil)
	seed, expired, island := early[0], early[1], early[7:]
	expired.PowerCut()
	for _, n := range island {
		n.Config.Center = false
		n.Save()
		n.PowerCut()
	}
	startCenters(world, 9000, c.grows, seed)
	letWeeksPass(world, 3*7*24*time.Hour)
	heal := world.Partition(island)
	for _, n := range island {
		n.Start(seed.Address())
	}
	world.RunFor(3 * time.Minute)
	dead := island[2:][:c.dead]
	for _, n := range dead {
		n.PowerCut()
	}
	world.RunFor(time.Minute)
	for _, n := range island {
		if c.restarts && !slices.Contains(dead, n) {
			n.Save()
			n.PowerCut()
			n.Start(seed.Address())
		}
	}
	world.RunFor(time.Minute)
	heal()
	world.RunFor(3 * time.Minute)
	for _, n := range dead {
		if count := silentAt(world, n.ID()); count != len(world.Up()) {
			t.Errorf("%d of %d name one that has just died", count, len(world.Up()))
		}
	}
	if silentAt(world, expired.ID()) > 0 {
		return errors.New("the expired id is named again")
	}
	return nil
}

// startCenters adds gateways that keep a timeline. With no seed, they found a fleet.
func startCenters(world *sim.World, first, size skipplus.ID, seed *sim.Node) (nodes []*sim.Node) {
	for id := range size {
		nodes = append(nodes, world.Add(first+100*id, sim.FieldLink))
		nodes[id].Config.Center = true
		nodes[id].Start(cmp.Or(seed, nodes[0]).Address())
	}
	world.RunFor(2 * time.Minute)
	return nodes
}

// letWeeksPass has all but the running expire from their rosters. No machine is off meanwhile.
func letWeeksPass(world *sim.World, weeks time.Duration) {
	running := world.Up()
	var ids []skipplus.ID
	for _, n := range running {
		n.JumpClock(weeks)
		ids = append(ids, n.ID())
	}
	world.RunFor(time.Minute)
	for _, n := range running {
		n.StaysOn = true
		n.Stop()
	}
	world.RunFor(5 * time.Second)
	for _, n := range running {
		n.SetRoster(ids)
		n.SetGeneration(60)
		n.Start(running[0].Address(), running[len(running)-1].Address())
	}
	world.RunFor(2 * time.Minute)
}

func blackOut(world *sim.World) {
	running := world.Up()
	for _, n := range running {
		n.StaysOn = false
		n.Save()
		n.PowerCut()
	}
	for _, n := range running {
		n.Start(running[0].Address(), running[len(running)-1].Address())
	}
	world.RunFor(2 * time.Minute)
}
