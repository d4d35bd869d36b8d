package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// The outage file holds what watches have seen. Package ledger knows its format.
const outageName = "outage"

// LoadOutage hands the outage file to read, if there is one. If it cannot be opened, read gets an empty one.
func (f *Folder) LoadOutage(read func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(f.dir, outageName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return errors.Join(err, read(io.MultiReader()))
	}
	defer file.Close()
	return read(file)
}

// SaveOutage durably replaces the outage file, or adds to its end.
func (f *Folder) SaveOutage(content []byte, whole bool) error {
	path := filepath.Join(f.dir, outageName)
	if err := f.claim(); err != nil {
		return err
	}
	if whole {
		return replaceFile(path, content)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
