//go:build !windows

package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// replaceFile hands write an empty file, which then takes the place of the old one.
func replaceFile(path string, write func(*os.File) error) error {
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // What it leaves is cleared at the next start.
	if err = write(pending.File); err != nil {
		return err
	}
	if err = pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	// renameio syncs the content. Syncing the folder makes the new name last too.
	return syncPath(filepath.Dir(path))
}

// syncPath takes a file or a folder.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
