package node_test

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestTheSizeOfAnotherNetworksFleetIsNotRecalled(t *testing.T) {
	const size = 50
	for network, recalled := range map[string]bool{"bench": true, "fernmoor": false} {
		dir := t.TempDir()
		folder, err := store.Open(dir)
		if err == nil {
			err = errors.Join(folder.SaveFleet(gateway.FleetMemory{Size: size}), folder.SaveRoster("bench", gateway.Roster{}), folder.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		n := nodetest.Start(t, node.Config{ID: 1, Network: network, DataDir: dir})
		if reach := n.Status().Reach; (reach.Before == size) != recalled {
			t.Errorf("in network %s, it has %+v", network, reach)
		}
	}
}
