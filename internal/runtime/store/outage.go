package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// The outage file holds what watches have seen. Package ledger knows its format.
// An empty file says that there has been one, so that its loss is not taken for a first start.
const outageName, damagedOutageName, begunOutageName = "outage", "outage.damaged", "outage.begun"

// LoadOutage hands the outage file to read, if there has ever been one. If it is gone or cannot be opened, read gets an empty one.
// After an error the file is kept under a second name, since the next save would destroy what could not be read.
func (f *Folder) LoadOutage(read func(io.Reader) error) error {
	path, kept := filepath.Join(f.dir, outageName), filepath.Join(f.dir, damagedOutageName)
	file, err := os.Open(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, begunErr := os.Stat(filepath.Join(f.dir, begunOutageName)); errors.Is(begunErr, fs.ErrNotExist) {
			return nil
		}
		_ = read(io.MultiReader()) // Its error would only say that the file is empty.
		return err
	case err != nil:
		err = errors.Join(err, read(io.MultiReader()))
	default:
		err = read(file)
		_ = file.Close() // It was only read.
	}
	if err != nil {
		_ = os.Remove(kept)
		_ = os.Link(path, kept) // Not every file system can, and nothing depends on it.
	}
	return err
}

// SaveOutage hands write the outage file or, if whole, an empty one that then replaces it durably.
func (f *Folder) SaveOutage(whole bool, write func(*os.File) error) error {
	path := filepath.Join(f.dir, outageName)
	if err := f.claim(); err != nil {
		return err
	}
	if !whole {
		return writeFile(path, 0, write)
	}
	if err := replaceFile(path, write); err != nil {
		return err
	}
	return writeFile(filepath.Join(f.dir, begunOutageName), os.O_CREATE, func(*os.File) error { return nil })
}

func writeFile(path string, flags int, write func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
