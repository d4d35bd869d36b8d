package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/base/files"
)

// An empty file marks a folder that has never had the fleet's retirements. One from an earlier release lacks it, and counts as having had them.
const unfetchedName = "unfetched"

// Unfetched follows Load, and reports whether the folder is such a one. It marks a new one, which has no peers and no record.
func (r *Record) Unfetched(hasPeers bool) bool {
	path := filepath.Join(r.outage.folder.dir, unfetchedName)
	if !hasPeers && r.ledger.Empty() && r.retirements.Table().Summary().Len == 0 {
		// The folder stays new until it has peers. Saving those syncs the mark too, or else fails as this has.
		_ = files.CreateEmpty(r.outage.folder.system, path)
		r.unfetched = true
	} else {
		_, err := r.outage.folder.system.Stat(path)
		r.unfetched = err == nil
	}
	return r.unfetched
}

// remove takes a file that is missing for one that is removed.
func (f *Folder) remove(name string) error {
	err := f.system.Remove(filepath.Join(f.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
