package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A join that a lost message holds up waits until its obstacle is given up, which takes longer than either limit.
func TestNoJoinOfACrowdIsLeftWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		known bool
		limit time.Duration
	}{"returns": {true, 5 * time.Second}, "first joins": {false, 10 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: 1}, 300)
			joiners := nodes[20:280]
			if c.known {
				f.must(f.Converge(nodes))
				for _, n := range joiners {
					n.PowerCut()
				}
				f.mustSettle(f.Up())
			} else {
				f.must(f.Converge(except(nodes, joiners...)))
			}
			f.Degrade(joiners, link.Profile{Loss: 0.02})
			began := f.Now()
			for i, n := range joiners {
				n.Start(nodes[i%20].Address())
			}
			for _, n := range joiners {
				f.mustJoin(n)
			}
			if took := f.Now() - began; took > c.limit {
				t.Errorf("the last join took %v, want at most %v", took, c.limit)
			}
		})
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
		n.Plant([]contact.Planted{{Pointer: hub.Pointer()}}, false)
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
