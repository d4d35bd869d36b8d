package fleet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// disk is the path of a gateway's data folder. The lab knows nothing of what is in it.
type disk string

func (d disk) snapshotPath() string { return string(d) + ".t0" }

// snapshot keeps a copy for a later stale start. The gateway may be saving
// meanwhile, so a file may vanish between the listing and its copy.
func (d disk) snapshot() error { return copyFiles(string(d), d.snapshotPath()) }

// prepare puts the folder of a stopped gateway in the state that its next start is to find.
func (d disk) prepare(state scenario.Disk) error {
	switch state {
	case scenario.DiskEmpty:
		return os.RemoveAll(string(d))
	case scenario.DiskStale:
		return errors.Join(os.RemoveAll(string(d)), copyFiles(d.snapshotPath(), string(d)))
	case scenario.DiskTorn:
		return eachFile(string(d), func(name string, content []byte) error {
			return os.Truncate(filepath.Join(string(d), name), int64(len(content)/2))
		})
	default:
		return nil
	}
}

func copyFiles(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return eachFile(from, func(name string, content []byte) error {
		return os.WriteFile(filepath.Join(to, name), content, 0o600)
	})
}

// eachFile takes a folder that is not there for an empty one.
func eachFile(dir string, visit func(name string, content []byte) error) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		content, readErr := os.ReadFile(filepath.Join(dir, entry.Name()))
		if readErr == nil {
			err = errors.Join(err, visit(entry.Name(), content))
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return err
}
