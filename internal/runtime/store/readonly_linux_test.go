package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAHistoryThatCannotBeWrittenIsServed(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1).store()
	must(t, os.Chmod(c.path, 0o444))
	if os.Geteuid() == 0 {
		// Root may write anything, so this thread reads as nobody.
		const nobody = 65534
		for _, folder := range []string{dir, filepath.Dir(dir)} {
			must(t, os.Chmod(folder, 0o755))
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		must(t, unix.Setfsuid(nobody))
		defer func() { must(t, unix.Setfsuid(0)) }()
		if _, err := os.Stat(c.path); err != nil {
			t.Skip("the temporary folder is root's alone")
		}
	}
	if got := told(readAll(t, c.run.folder.History("net", c.Ledger), Cursor{}, 10, c.now)); got != "unrecorded, unwatched, up 1" {
		t.Errorf("got %s", got)
	}
}
