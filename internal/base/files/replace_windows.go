package files

import (
	"errors"
	"os"
	"path/filepath"
)

func (machine) Replace(path string, write func(File) error) error {
	pending, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(pending.Name()) }() // What it leaves is cleared at the next start.
	if err = errors.Join(write(pending), pending.Sync(), pending.Close()); err != nil {
		return err
	}
	return os.Rename(pending.Name(), path)
}

// handOver has nothing to do, since a new file inherits its folder's rights.
func handOver(*os.File) {}

// Sync leaves the timing to Windows.
func (machine) Sync(string) error { return nil }
