//go:build !windows

package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

func replaceFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	// renameio syncs the content. Syncing the folder makes the new name last too.
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
