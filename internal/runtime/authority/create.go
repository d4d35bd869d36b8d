package authority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Files that go together are written in a hidden folder, whose name says whether they are whole. Only then are they moved up.
// So a run that is killed, or meets a full disk, leaves what the next can either finish or ignore.
const unfinishedPrefix, finishedFolder = ".unfinished-", ".finished"

// vacant refuses a folder that has any of some files. No key is ever replaced.
func vacant(dir string, names ...string) error {
	if info, err := os.Stat(dir); dir == "" || err == nil && !info.IsDir() {
		return invalid.Errorf("%q is no folder, and cannot become one", dir)
	}
	if err := moveUp(dir); err != nil {
		return err
	}
	return lacks(dir, names...)
}

func lacks(dir string, names ...string) error {
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return invalid.Errorf("%s exists, and is left as it is: give another folder, or move that one away", filepath.Join(dir, name))
		}
	}
	return nil
}

// create writes files that do not exist yet, all or none. A power cut after it has returned loses nothing.
func create(dir string, all ...file) error {
	names := make([]string, len(all))
	for i, f := range all {
		names[i] = f.name
	}
	if err := vacant(dir, names...); err != nil {
		return err
	}
	_, absent := os.Stat(dir)
	if err := stage(dir, all); err != nil {
		if absent != nil {
			_ = os.Remove(dir) // An empty folder is in nobody's way.
		}
		return err
	}
	if err := lacks(dir, names...); err != nil { // Another run has been quicker.
		return errors.Join(err, os.RemoveAll(filepath.Join(dir, finishedFolder)))
	}
	if err := moveUp(dir); err != nil {
		return err
	}
	// Not every file system syncs a folder, and the one above may not be readable.
	_ = files.Machine.Sync(dir)
	_ = files.Machine.Sync(filepath.Dir(filepath.Clean(dir)))
	return nil
}

// stage writes the finished folder, or nothing.
func stage(dir string, all []file) (err error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	unfinished, err := os.MkdirTemp(dir, unfinishedPrefix)
	if err != nil {
		return err
	}
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].write(unfinished, os.O_EXCL)
	}
	if err == nil {
		err = os.Rename(unfinished, filepath.Join(dir, finishedFolder))
	}
	if err != nil {
		_ = os.RemoveAll(unfinished) // Or else the next run does.
	}
	return err
}

// moveUp puts the files of a finished folder in their places, if there is one, and clears away what earlier runs have left.
func moveUp(dir string) error {
	finished := filepath.Join(dir, finishedFolder)
	staged, err := os.ReadDir(finished)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for i := 0; i < len(staged) && err == nil; i++ {
		if err = lacks(dir, staged[i].Name()); err == nil {
			err = os.Rename(filepath.Join(finished, staged[i].Name()), filepath.Join(dir, staged[i].Name()))
		}
	}
	if err != nil {
		return err
	}
	others, _ := os.ReadDir(dir) // What stays is in nobody's way.
	for _, other := range others {
		if strings.HasPrefix(other.Name(), unfinishedPrefix) {
			_ = os.RemoveAll(filepath.Join(dir, other.Name()))
		}
	}
	return os.Remove(finished)
}

func (f file) write(dir string, flag int) error {
	mode := fs.FileMode(0o644)
	if filepath.Ext(f.name) == ".key" {
		mode = 0o600
	}
	out, err := os.OpenFile(filepath.Join(dir, f.name), os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	if _, err = out.Write(f.content); err == nil {
		err = out.Sync()
	}
	return errors.Join(err, out.Close())
}
