package fernmoor_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// hostedLeaf returns a member, a host, and a leaf that the member has found.
func hostedLeaf(t *testing.T) (member, host, leaf *node.Node) {
	t.Parallel()
	member = nodetest.Start(t, node.Config{ID: 1})
	host = nodetest.Start(t, node.Config{ID: hostid.Reserved.From, Seeds: nodetest.Seeds(member), Leaves: node.Leaves{Host: true}})
	leaf = nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(host), Leaves: node.Leaves{Leaf: true, Keepalive: time.Hour}})
	nodetest.Eventually(t, "the leaf has joined", func() bool { return leaf.Status().Joined })
	nodetest.AwaitFound(t, member, leaf)
	return member, host, leaf
}

func TestALeafsStatusNeedsNoCall(t *testing.T) {
	member, _, leaf := hostedLeaf(t)
	leaf.Pause()
	defer leaf.Resume()
	nodetest.Eventually(t, "its host answers for it", func() bool {
		_, err := (*fernmoor.Gateway)(member).StatusOf(t.Context(), 2)
		return err == nil
	})
}

func TestAnIsolatedLeafSaysSoWhenItIsAskedForItself(t *testing.T) {
	_, host, leaf := hostedLeaf(t)
	if err := host.Kill(); err != nil {
		t.Fatal(err)
	}
	nodetest.Eventually(t, "it says so", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := (*fernmoor.Gateway)(leaf).Lookup(ctx, 2)
		retry, refused := errors.AsType[*fernmoor.RetryError](err)
		return refused && retry.Reason == directory.ReasonIsolated
	})
}
