//go:build !windows

package files

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

func (m machine) Replace(path string, write func(File) error) error {
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // What it leaves is cleared at the next start.
	handOver(pending.File)
	if err = write(pending.File); err != nil {
		return err
	}
	if err = pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	// renameio syncs the content. Syncing the folder makes the new name last too.
	return m.Sync(filepath.Dir(path))
}

// handOver gives a file that root has just created to the folder's owner, so that a run by hand leaves nothing that the service cannot open.
func handOver(file *os.File) {
	if os.Geteuid() != 0 {
		return
	}
	if folder, err := os.Stat(filepath.Dir(file.Name())); err == nil {
		owner := folder.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // Not every file system has owners.
	}
}

func (machine) Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
