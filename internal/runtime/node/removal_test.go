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
	warned := func() bool { return warns(nodes[0], node.WarnPeerRemoved) }
	leave := func(n *node.Node, goodbyes uint64) {
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
		nodetest.Eventually(t, "its goodbye is heard", func() bool { return g.Status().Goodbyes == goodbyes })
	}
	if leave(nodes[1], 1); warned() {
		t.Error("a plain stop passes for a removal")
	}
	config.ID, config.Seeds = nodes[2].Status().ID, nodetest.Seeds(nodes[0])
	nodetest.Eventually(t, "the next is a neighbor", func() bool {
		return slices.ContainsFunc(g.Status().Neighbors, func(n fernmoor.Neighbor) bool { return n.ID == config.ID })
	})
	nodes[2].NoteRemoval()
	if leave(nodes[2], 2); !warned() {
		t.Error("a removal leaves no trace")
	}
	nodetest.Start(t, config)
	nodetest.Eventually(t, "the warning ends", func() bool { return !warned() })
}

func TestWordOfARemovedAgentOutlastsRestartsUntilTheSwitch(t *testing.T) {
	t.Parallel()
	config := node.Config{ID: 1, Keys: []wire.Key{nodetest.Key(t)}, DataDir: t.TempDir(), Standby: true}
	n := nodetest.Start(t, config)
	leaving := nodetest.Start(t, node.Config{ID: 2, Keys: config.Keys, Seeds: nodetest.Seeds(n)})
	nodetest.AwaitStable(t, []*node.Node{n, leaving})
	leaving.NoteRemoval()
	must(t, leaving.Close())
	nodetest.Eventually(t, "it warns", func() bool { return warns(n, node.WarnPeerRemoved) })
	for start, standby := range []bool{true, true, false, true} {
		must(t, n.Close())
		config.Standby = standby
		if n = nodetest.Start(t, config); warns(n, node.WarnPeerRemoved) != (start < 2) {
			t.Errorf("start %d is wrong", start)
		}
	}
}
