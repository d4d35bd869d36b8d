package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestAFleetThatReachesOnlyTwoHubsLeavesThemRoomForRequests(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 20)
	hubs, spokes := nodes[:2], nodes[2:]
	for _, n := range spokes {
		f.Block([]*Node{n}, except(spokes, n))
	}
	for _, n := range nodes {
		setLink(n, link.Profile{DelayMs: 0.5})
		n.Start(hubs[0].Address(), hubs[1].Address())
	}
	f.RunFor(time.Minute)
	for _, n := range spokes { // Each has then joined behind the block.
		n.PowerCut()
		n.Start(hubs[0].Address(), hubs[1].Address())
		f.RunFor(3 * time.Second)
	}
	f.RunFor(time.Minute)
	const seconds, eighthOfBudget = 20, 40
	sent := func() uint64 {
		return hubs[0].Status().Counters.SentDatagrams + hubs[1].Status().Counters.SentDatagrams
	}
	before := sent()
	f.RunFor(seconds * time.Second)
	var shown error
	if each := (sent() - before) / seconds / 2; each > eighthOfBudget {
		shown = fmt.Errorf("at rest, a hub sends %d datagrams a second", each)
	}
	knownbug.Always(t, "n-hub-only-fleet-stays-overloaded", shown)
}
