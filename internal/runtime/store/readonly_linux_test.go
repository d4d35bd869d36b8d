package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// ReadOnly runs read while the history's file cannot be written, and reports whether that could be arranged.
func (h *History) ReadOnly(t *testing.T, read func()) bool {
	t.Helper()
	must(t, os.Chmod(h.path, 0o444))
	defer func() { must(t, os.Chmod(h.path, 0o600)) }()
	if os.Geteuid() == 0 {
		// Root may write anything, so this thread reads as nobody.
		const nobody = 65534
		for _, folder := range []string{h.folder.dir, filepath.Dir(h.folder.dir)} {
			must(t, os.Chmod(folder, 0o755))
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		must(t, unix.Setfsuid(nobody))
		defer func() { must(t, unix.Setfsuid(0)) }()
		if _, err := os.Stat(h.path); err != nil {
			return false
		}
	}
	read()
	return true
}

func TestAHistoryThatCannotBeWrittenIsServed(t *testing.T) {
	c, got := startChronicler(t, t.TempDir(), noon).tell(watch.Up, 1).store(), ""
	if !c.ReadOnly(t, func() { got = told(readAll(t, c.run.folder.History("net", c.Ledger), Cursor{}, 10, c.now)) }) {
		t.Skip("the temporary folder is root's alone")
	}
	if got != "unrecorded, unwatched, up 1" {
		t.Errorf("got %s", got)
	}
}
