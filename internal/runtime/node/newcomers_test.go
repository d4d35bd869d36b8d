package node

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A larger fleet size is saved soon too, so the newcomer takes the place of one that has left.
func TestANewNeighborIsSoonOnDiskHoweverLongThePeersWouldWait(t *testing.T) {
	t.Parallel()
	start := func(config Config) *Node {
		config.Keys, config.Listen = []wire.Key{{2}}, "127.0.0.1:0"
		n, err := Start(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = n.Kill() })
		return n
	}
	dir := t.TempDir()
	reader, err := store.OpenUnlocked(dir)
	if err != nil {
		t.Fatal(err)
	}
	awaitOnDisk := func(id skipplus.ID) {
		await(t, "it is on disk", func() bool {
			roster, _ := reader.LoadRoster(skipplus.DefaultNetwork)
			return roster.Known.Has(id)
		})
	}
	n := start(Config{ID: 1, DataDir: dir, ExpectGateways: 2})
	seeds := []string{n.Address().String()}
	first := start(Config{ID: 2, Seeds: seeds})
	awaitOnDisk(2)
	await(t, "it has joined", func() bool { return first.Status().Joined })
	if err = first.Close(); err != nil {
		t.Fatal(err)
	}
	n.turn(n.putOffSaves)
	start(Config{ID: 3, Seeds: seeds})
	awaitOnDisk(3)
}
