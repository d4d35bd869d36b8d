package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A lost grant shows as a join that waits for the hold-down.
func TestAMassJoinLosesNoGrant(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 300)
	joiners := nodes[20:280]
	f.must(f.Converge(except(nodes, joiners...)))
	f.Degrade(joiners, link.Profile{Loss: 0.02})
	for i, n := range joiners {
		n.Start(nodes[i%20].Address())
	}
	var lastLink time.Duration
	f.OnEvent = func(at time.Duration, _ *Node, e gateway.Event) {
		if e.Kind == gateway.EventNeighborAdded {
			lastLink = at
		}
	}
	for _, n := range joiners {
		f.mustJoin(n)
	}
	if wait := f.Now() - lastLink; wait > 2*time.Second {
		t.Errorf("the last join came %v after the last new neighbor", wait)
	}
}

func TestGatewaysThatAHubPassedOnLeaveItAlone(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 1500)
	hub := nodes[700]
	hub.Config.Budget = gateway.MinBudget // it can pass them all on, but answer few
	for _, n := range nodes {
		n.Start()
	}
	for _, n := range except(nodes, hub) {
		n.Plant([]gateway.Planted{{Pointer: hub.Pointer()}}, false)
	}
	f.RunFor(20 * time.Second)
	strangers, knocks := slices.DeleteFunc(except(nodes, hub), func(n *Node) bool { return holds(n, hub) }), 0
	for _, n := range strangers {
		n.OnSend = func(to netip.AddrPort, _ []byte) {
			if to == hub.Address() {
				knocks++
			}
		}
	}
	f.RunFor(10 * time.Second)
	if !f.Exact() || knocks > 150 {
		t.Errorf("%d knocks in 10 s. %s", knocks, f.Differences())
	}
}
