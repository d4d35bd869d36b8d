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
