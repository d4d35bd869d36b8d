package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestACenterKeepsWhatItHasCheckedAndStartsOnATornFile(t *testing.T) {
	t.Parallel()
	authority := issuer.New("fleet")
	seed := nodetest.Start(t, node.Config{ID: 1, Credentials: authority.Enroll(1)})
	other := nodetest.Start(t, node.Config{ID: 2, Credentials: authority.Enroll(2), Seeds: nodetest.Seeds(seed)})
	config := node.Config{ID: 3, Credentials: authority.Enroll(3), Seeds: nodetest.Seeds(seed), Budget: 4096, DataDir: t.TempDir()}
	file := filepath.Join(config.DataDir, "checked")
	// run returns how many addresses the file has afterwards.
	run := func(find ...*node.Node) int {
		center := nodetest.Start(t, config)
		for _, target := range find {
			nodetest.AwaitFound(t, center, target)
		}
		must(t, center.Close())
		stored, err := os.ReadFile(file)
		must(t, err)
		checked, err := proof.DecodeChecked(config.Credentials, stored)
		must(t, err)
		return checked.Len()
	}
	first := run(seed, other)
	must(t, other.Close())
	late := nodetest.Start(t, node.Config{ID: 4, Credentials: authority.Enroll(4), Seeds: nodetest.Seeds(seed)})
	second := run(late)
	must(t, os.Truncate(file, 100))
	if afterTear := run(seed, late); first != 2 || second != 3 || afterTear != 2 {
		t.Errorf("the file had %d, then %d, and after it was torn %d", first, second, afterTear)
	}
}
