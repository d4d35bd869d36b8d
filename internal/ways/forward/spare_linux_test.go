package forward_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/fernmoor/internal/ways/forward/forwardtest"
)

func TestEpochsBeginOnAFullDisk(t *testing.T) {
	source, consumer := new(agent), new(forwardtest.Consumer)
	config := configFor(t, source, flakyHook(t, consumer))
	folder := filepath.Dir(config.StateFile)
	if err := unix.Mount("tmpfs", folder, "tmpfs", 0, "size=64k"); err != nil {
		t.Skip("a disk of its own needs root:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(folder, unix.MNT_DETACH) })
	stop, story := start(t, config), "resetgap0 gap0"
	for range 3 {
		awaitSaved(t, config, source)
		stop()
		if os.WriteFile(filepath.Join(folder, "filling"), make([]byte, 1<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
		source.reopen(nil)
		stop, story = start(t, config), story+" resetgap0 gap0"
		awaitStory(t, consumer, story)
	}
}
