package census_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const falseMark = "n-whole-fleet-is-marked"

func TestANewFleetLosesItsMarkOnceTheGatewayWithAWrongSeedHasGone(t *testing.T) {
	world := sim.NewWorld(sim.Settings{Seed: 1})
	fleet := newSite(world, 5)
	for _, n := range fleet[:4] {
		n.Start(fleet[0].Address())
	}
	fleet[4].Start(fleet[0].Address(), world.Address(100))
	world.RunFor(time.Minute)
	fleet[4].Stop()
	world.RunFor(time.Minute)
	var shown error
	if count := warned(fleet[:4]); count > 0 {
		shown = fmt.Errorf("%d are marked", count)
	}
	knownbug.Always(t, falseMark, shown)
}

func TestAFeedersFadeMarksNoAnswer(t *testing.T) {
	world, nodes := converged(t, 30)
	world.RunFor(counted)
	var calls []*sim.Call
	ask := func(period time.Duration) {
		for end := world.Now() + period; world.Now() < end; world.RunFor(20 * time.Millisecond) {
			call := sim.LookupCall(nodes[len(calls)*7%len(nodes)].ID() + 1)
			call.Timeout, calls = 10*time.Second, append(calls, call)
			nodes[len(calls)%29].Ask(0, call)
		}
	}
	for first := 0; first < len(nodes); first += 6 {
		heal := world.Partition(nodes[first : first+6])
		ask(1300 * time.Millisecond)
		heal()
		ask(5 * time.Second)
	}
	world.Await(calls...)
	for _, c := range calls {
		if c.Answer.Partitioned {
			t.Errorf("%v marked an answer at %v", c.Origin.ID(), c.Ended)
		}
	}
}

// A roster keeps the ids of junk, and of gateways that were taken down, for days.
func TestIDsThatOnlyTheRosterHasDoNotMarkASmallFleet(t *testing.T) {
	const running, listed, stopped = 12, 18, 4
	world := sim.NewWorld(sim.Settings{Seed: 1})
	fleet := newSite(world, listed)
	var ids []skipplus.ID
	for _, n := range fleet {
		ids = append(ids, n.ID())
	}
	for _, n := range fleet[:running] {
		n.SetRoster(ids)
		n.Start(fleet[0].Address())
	}
	world.RunFor(2 * time.Minute)
	for _, n := range fleet[:stopped] {
		n.PowerCut()
	}
	world.RunFor(10 * time.Second)
	if count := warned(fleet[stopped:running]); count > 0 {
		t.Errorf("%d are marked, with two thirds running", count)
	}
}
