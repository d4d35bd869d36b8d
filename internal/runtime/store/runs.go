package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/base/files"
)

// The runs file is one sealed line. It is not replaced atomically, because a torn one only restarts the count.
const (
	runsName   = "runs"
	runsFormat = "fernmoor runs 1 %d\n"
)

// LoadRuns returns the saved count of runs, or 0 if the file is missing or damaged.
func (f *Folder) LoadRuns() (runs uint8) {
	content, _ := f.read(runsName)
	content, sound := unseal(content)
	if _, err := fmt.Sscanf(content, runsFormat, &runs); err != nil || !sound || content != fmt.Sprintf(runsFormat, runs) {
		return 0
	}
	return runs
}

// SaveRuns does not wait for the disk. The count outlasts the process, and after SyncRuns a power cut too.
func (f *Folder) SaveRuns(runs uint8) error {
	if err := f.claim(); err != nil {
		return err
	}
	// The old one may be another user's.
	if err := f.ClearRuns(); err != nil {
		return err
	}
	return files.Write(f.system, filepath.Join(f.dir, runsName), os.O_CREATE|os.O_EXCL, func(file files.File) error {
		_, err := file.Write(seal(fmt.Sprintf(runsFormat, runs)))
		return err
	})
}

// SyncRuns makes the saved count durable.
func (f *Folder) SyncRuns() error {
	return errors.Join(f.system.Sync(filepath.Join(f.dir, runsName)), f.system.Sync(f.dir))
}

// ClearRuns sets the count to 0.
func (f *Folder) ClearRuns() error { return f.remove(runsName) }
