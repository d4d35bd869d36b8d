package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestADiskThatAnswersLateStillBringsItsDark(t *testing.T) {
	t.Parallel()
	fleet, dir := nodetest.Fleet(t, 3, node.Config{}), t.TempDir()
	first := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), DataDir: dir})
	nodetest.AwaitStable(t, append(fleet, first))
	nodetest.Eventually(t, "it has the roster", func() bool { return first.Knows(stopped) })
	for _, n := range append(fleet, first) {
		must(t, n.Close())
	}
	// Reading a pipe waits for its writer.
	slow := filepath.Join(dir, "peers")
	must(t, os.Remove(slow))
	must(t, syscall.Mkfifo(slow, 0o600))
	fleet = nodetest.Fleet(t, 2, node.Config{})
	second := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), DataDir: dir, Picture: []fernmoor.Range{fernmoor.Prefix(0, 0)}})
	nodetest.AwaitStable(t, append(fleet, second))
	pipe, err := os.OpenFile(slow, os.O_WRONLY, 0)
	must(t, err)
	must(t, os.Remove(slow))
	must(t, pipe.Close())
	nodetest.Eventually(t, "it is listed as dark", func() bool { return slices.Contains(idsOf((*fernmoor.Gateway)(second).Outage().Dark), stopped) })
}
