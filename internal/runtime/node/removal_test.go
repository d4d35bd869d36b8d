package node_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestANeighborWarnsOfARemovedAgentUntilItIsBack(t *testing.T) {
	t.Parallel()
	config := node.Config{Keys: []wire.Key{nodetest.Key(t)}}
	nodes := nodetest.Fleet(t, 4, config)
	g := (*fernmoor.Gateway)(nodes[0])
	warns := func() bool {
		return slices.ContainsFunc(g.Status().Warnings, func(w fernmoor.Warning) bool { return w.Code == string(node.WarnPeerRemoved) })
	}
	leave := func(n *node.Node, goodbyes uint64) {
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
		nodetest.Eventually(t, "its goodbye is heard", func() bool { return g.Status().Goodbyes == goodbyes })
	}
	if leave(nodes[1], 1); warns() {
		t.Error("a plain stop passes for a removal")
	}
	config.ID, config.Seeds = nodes[2].Status().ID, nodetest.Seeds(nodes[0])
	nodetest.Eventually(t, "the next is a neighbor", func() bool {
		return slices.ContainsFunc(g.Status().Neighbors, func(n fernmoor.Neighbor) bool { return n.ID == config.ID })
	})
	nodes[2].NoteRemoval()
	if leave(nodes[2], 2); !warns() {
		t.Error("a removal leaves no trace")
	}
	nodetest.Start(t, config)
	nodetest.Eventually(t, "the warning ends", func() bool { return !warns() })
}
