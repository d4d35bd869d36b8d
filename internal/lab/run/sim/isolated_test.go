package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// Clients pass over an agent that warns isolated, and would deny what it finds.
func TestAGatewayThatFindsAStrangerIsNotIsolated(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	asker := nodes[0]
	stranger := nodes[slices.IndexFunc(nodes, func(n *Node) bool {
		return n != asker && !slices.ContainsFunc(asker.Status().Neighbors, func(k gateway.Neighbor) bool { return k.ID == n.ID() })
	})]
	f.mustFind(asker, stranger)
	f.Partition([]*Node{asker, stranger})
	for range 20 {
		f.mustFind(asker, stranger)
		if f.RunFor(time.Second / 2); warns(asker, base.WarnIsolated) {
			t.Fatalf("it warns at %s", f.Now())
		}
	}
	f.Partition([]*Node{asker})
	f.mustWarn(asker, base.WarnIsolated)
}
