package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestTheRosterOutlastsAPowerCutAndATornFileIsRefilled(t *testing.T) {
	t.Parallel()
	const size = 5
	fleet, dir := nodetest.Fleet(t, size-1, node.Config{}), t.TempDir()
	config := node.Config{ID: 0x35, DataDir: dir, Seeds: nodetest.Seeds(fleet[0])}
	reader, err := store.OpenUnlocked(dir)
	must(t, err)
	onDisk := func() gateway.Roster {
		roster, _ := reader.LoadRoster(skipplus.DefaultNetwork)
		return roster
	}
	startAlone := func(want int) {
		t.Helper()
		alone := config
		alone.Faults.Link.Loss = 1
		n := nodetest.Start(t, alone)
		if s := n.Status(); s.RosterIDs != want || s.RosterTrusted {
			t.Errorf("it starts with %d ids, want %d, and trusts them: %v", s.RosterIDs, want, s.RosterTrusted)
		}
		must(t, n.Kill())
	}

	n := nodetest.Start(t, config)
	nodetest.Eventually(t, "the roster is saved unasked", func() bool { return onDisk().Known.Len() == size })
	must(t, n.Kill())
	startAlone(size)

	must(t, os.Truncate(filepath.Join(dir, "roster"), 30))
	startAlone(1)
	n = nodetest.Start(t, config)
	nodetest.Eventually(t, "it is refilled", func() bool { return n.Status().RosterIDs == size && n.Status().RosterTrusted })
	must(t, n.Close())
	if got := onDisk().Known.Len(); got != size {
		t.Errorf("a clean stop left %d ids", got)
	}
}
