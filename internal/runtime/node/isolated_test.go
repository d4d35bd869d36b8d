package node_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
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
