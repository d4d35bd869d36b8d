package files

import (
	"io/fs"
	"os"
)

// Machine is the operating system's. Its files are [*os.File].
var Machine System = machine{}

type machine struct{}

func (machine) OpenFile(path string, flags int) (File, error) { //nolint:ireturn // System says so.
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	if flags&os.O_EXCL != 0 {
		handOver(file)
	}
	return file, nil
}

func (machine) Stat(path string) (fs.FileInfo, error)  { return os.Stat(path) }
func (machine) Lstat(path string) (fs.FileInfo, error) { return os.Lstat(path) }
func (machine) MkdirAll(dir string) error              { return os.MkdirAll(dir, 0o700) }
func (machine) Remove(path string) error               { return os.Remove(path) }
func (machine) Rename(from, to string) error           { return os.Rename(from, to) }
func (machine) Link(from, to string) error             { return os.Link(from, to) }

func (machine) Names(dir string) (names []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
