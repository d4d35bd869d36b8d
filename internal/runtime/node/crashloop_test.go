package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

const threeShortRuns = "fernmoor runs 1 3\n"

func folderWithRuns(t *testing.T, content string) string {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "runs"), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestOnlyAWholeCountOfRunsWarns(t *testing.T) {
	contents := []string{threeShortRuns, "fernmoor runs 2 3\n", "fernmoor runs 1 -3\n", "fernmoor runs 1 999\n", "\x00\x00\x00"}
	for length := range len(threeShortRuns) {
		contents = append(contents, threeShortRuns[:length])
	}
	for _, content := range contents {
		n := nodetest.Start(t, node.Config{ID: 1, DataDir: folderWithRuns(t, content)})
		if got := warns(n, node.WarnCrashLoop); got != (content == threeShortRuns) {
			t.Errorf("with %q, the warning is %t", content, got)
		}
	}
}

func TestACountThatCannotBeKeptIsHarmless(t *testing.T) {
	dir := t.TempDir()
	if err := os.MkdirAll(filepath.Join(dir, "runs", "obstacle"), 0o700); err != nil {
		t.Fatal(err)
	}
	n := nodetest.Start(t, node.Config{ID: 1, DataDir: dir})
	if warned, err := warns(n, node.WarnCrashLoop), n.Close(); warned || err != nil {
		t.Errorf("the warning is %t, and the stop gave %v", warned, err)
	}
}

func TestASteadyRunEndsACrashLoop(t *testing.T) {
	config := node.Config{ID: 1, DataDir: folderWithRuns(t, threeShortRuns)}
	usual := *node.SteadyRun
	*node.SteadyRun = time.Millisecond
	n := nodetest.Start(t, config)
	*node.SteadyRun = usual
	nodetest.Eventually(t, "the warning ends", func() bool { return !warns(n, node.WarnCrashLoop) })
	if err := n.Kill(); err != nil {
		t.Fatal(err)
	}
	if warns(nodetest.Start(t, config), node.WarnCrashLoop) {
		t.Error("one crash after a steady run counts as a loop")
	}
}
