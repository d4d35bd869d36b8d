//go:build unix

package store

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestARunAsRootLeavesEveryFileToTheFoldersOwner(t *testing.T) {
	const service = 64001
	dir := t.TempDir()
	if err := os.Chown(dir, service, service); err != nil {
		t.Skip("only root can give files away:", err)
	}
	r := startRun(t, dir, "net").retire(1)
	must(t, errors.Join(r.folder.Save(Peers{All: somePeers}), r.folder.SaveRuns(1)))
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Sys().(*syscall.Stat_t).Uid != service {
			t.Errorf("%s is not the service's: %v", entry.Name(), err)
		}
	}
}
