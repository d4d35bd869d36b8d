package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// An empty file marks a folder that has never had the fleet's retirements. One from an earlier release lacks it, and counts as having had them.
const unfetchedName = "unfetched"

// Unfetched reports whether the folder has that mark.
func (f *Folder) Unfetched() bool {
	_, err := os.Stat(filepath.Join(f.dir, unfetchedName))
	return err == nil
}

// MarkUnfetched needs no sync of its own: the folder counts as new until it has peers, and saving those syncs it.
func (f *Folder) MarkUnfetched() error { return createEmpty(filepath.Join(f.dir, unfetchedName)) }

// ClearUnfetched removes the mark.
func (f *Folder) ClearUnfetched() error {
	err := os.Remove(filepath.Join(f.dir, unfetchedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
