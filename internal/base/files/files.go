// Package files is as much of a file system as a data folder needs, so that a simulator can put its own in place of the machine's.
package files

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// System is a file system. Its methods do what those of package os do, and fail alike.
type System interface {
	// OpenFile creates a file, if the flags say so, for its owner alone.
	OpenFile(path string, flags int) (File, error)
	Stat(path string) (fs.FileInfo, error)
	Lstat(path string) (fs.FileInfo, error)
	// Names lists a folder in order, as far as it can be read.
	Names(dir string) []string
	MkdirAll(dir string) error
	Remove(path string) error
	Rename(from, to string) error
	Link(from, to string) error
	// Replace hands write an empty file, which then takes the place of the old one, atomically and durably.
	// A power cut may leave that file behind, under the name with a dot before it and digits after.
	Replace(path string, write func(File) error) error
	// Sync makes a file's content durable, or a folder's names.
	Sync(path string) error
}

// File is an open one.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	io.Seeker
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

// Same is [os.SameFile] for any system. In another than the machine's, each file must have a Sys of its own.
func Same(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return false
	}
	sameSys := a.Sys() != nil && a.Sys() == b.Sys()
	return sameSys || os.SameFile(a, b)
}

// Open opens a file for reading.
func Open(system System, path string) (File, error) { //nolint:ireturn // The system decides the type.
	return system.OpenFile(path, os.O_RDONLY)
}

// Write opens a file for writing, with further flags, and closes it again.
func Write(system System, path string, flags int, write func(File) error) error {
	file, err := system.OpenFile(path, os.O_WRONLY|flags)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// CreateEmpty leaves alone a file that exists.
func CreateEmpty(system System, path string) error {
	err := Write(system, path, os.O_CREATE|os.O_EXCL, func(File) error { return nil })
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// StatIfAny returns nil if there is no file.
func StatIfAny(system System, path string) (fs.FileInfo, error) {
	info, err := system.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return info, err
}
