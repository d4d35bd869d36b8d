package node_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

func TestAGatewayThatHasLostAllNeighborsStillFindsItself(t *testing.T) {
	t.Parallel()
	other := nodetest.Start(t, node.Config{ID: 0x10})
	n := nodetest.Start(t, node.Config{ID: 0x20, Listen: "0.0.0.0:0", Seeds: nodetest.Seeds(other)})
	nodetest.AwaitStable(t, []*node.Node{other, n})
	want := netip.AddrPortFrom(other.Address().Addr(), n.Address().Port())
	must(t, other.Close())
	nodetest.Eventually(t, "its core has forgotten its address", func() bool { return n.Status().Address.Addr().IsUnspecified() })
	if found, err := (*fernmoor.Gateway)(n).Lookup(t.Context(), 0x20); err != nil || found.Gateway.Address != want {
		t.Errorf("got %+v, %v; want %s", found, err, want)
	}
}

func TestAGatewayThatCannotSendEvenToItselfFindsItself(t *testing.T) {
	t.Parallel()
	other := nodetest.Start(t, node.Config{ID: 0x10})
	n := nodetest.Start(t, node.Config{ID: 0x20, Seeds: nodetest.Seeds(other)})
	nodetest.AwaitStable(t, []*node.Node{other, n})
	all := func(netip.AddrPort) bool { return true }
	n.SetFaults(node.Faults{Blocks: transport.Blocks{To: all, From: all}})
	nodetest.Eventually(t, "it has no neighbor", func() bool { return len(n.Status().Neighbors) == 0 })
	if found, err := (*fernmoor.Gateway)(n).Lookup(t.Context(), 0x20); err != nil || found.Gateway.Address != n.Address() {
		t.Errorf("got %+v, %v", found, err)
	}
}
