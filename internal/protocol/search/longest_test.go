package search_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// feedersOnIPv6 returns a calm fleet with a feeder of each size from 1 to count.
func feedersOnIPv6(t *testing.T, count skipplus.ID, profile []byte) *sim.World {
	world := sim.NewWorld(sim.Settings{Seed: 1, IPv6: true})
	for size := skipplus.ID(1); size <= count; size++ {
		for member := range size {
			world.Add(size<<48+member, sim.FieldLink).Config.Profile = profile
		}
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	world.RunFor(time.Minute)
	return world
}

func TestFeedersWithTheLongestProfilesAndAddressesAreListed(t *testing.T) {
	const feeders = 7
	for _, length := range []int{220, 246, 247, 255} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			world := feedersOnIPv6(t, feeders, bytes.Repeat([]byte{'p'}, length))
			for size := skipplus.ID(1); size <= feeders; size++ {
				call := sim.RangeCall(skipplus.Prefix(size<<48, 16))
				call.Detailed = true
				world.Nodes()[size%2*20].Ask(0, call)
				if world.Await(call); call.Answer.Outcome != search.Complete || len(call.Answer.Members) != int(size) {
					t.Errorf("a feeder of %d: %+v", size, call.Answer)
				}
			}
		})
	}
}

func TestADenialGivesTheLastAddressOfOneThatHadMoved(t *testing.T) {
	world := feedersOnIPv6(t, 6, nil)
	moved := world.Nodes()[10]
	moved.Stop()
	world.RunFor(time.Second)
	moved.Readdress(world.Address(100))
	moved.Start(world.Nodes()[0].Address())
	world.RunFor(time.Minute)
	moved.PowerCut()
	world.RunFor(15 * time.Second)
	for _, origin := range world.Up() {
		if answer := origin.Lookup(moved.ID()); !slices.Equal(answer.Silent, []wire.Pointer{moved.Pointer()}) {
			t.Fatalf("it was last at %v: %+v", moved.Address(), answer)
		}
	}
}
