package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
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

// A gateway in trouble is the one that a crew asks about, so the question must get past a blocked path too.
func TestFarStatusHasTheRuntimesWarnings(t *testing.T) {
	fleet := nodetest.Fleet(t, 40, node.Config{})
	far := nodetest.Start(t, node.Config{ID: 1, Seeds: nodetest.Seeds(fleet[0]), DataDir: folderWithRuns(t, threeShortRuns)})
	nodetest.AwaitStable(t, append(fleet, far))
	origin := fleet[slices.IndexFunc(fleet, func(n *node.Node) bool {
		return n.Status().Neighbors[0].ID != 1
	})]
	blocked, err := node.FaultSpec{BlockTo: nodetest.Seeds(far), BlockFrom: nodetest.Seeds(far)}.Faults()
	if err != nil {
		t.Fatal(err)
	}
	origin.SetFaults(blocked)
	nodetest.Eventually(t, "the far status warns of the crash loop", func() bool {
		condition, err := (*fernmoor.Gateway)(origin).StatusOf(t.Context(), 1)
		return err == nil && slices.ContainsFunc(condition.Warnings, func(w fernmoor.Warning) bool { return w.Code == string(node.WarnCrashLoop) })
	})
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
