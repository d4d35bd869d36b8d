// Package store keeps a gateway's data folder: a lock, a file of peers to rejoin
// through, the fleet's size and roster, the outage record with its history, the register of retirements, and a count of runs. A gateway works without any of it.
// Each file has checksums, so damage is never taken for the truth.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/base/permit"
)

const (
	lockName  = "lock"
	peersName = "peers"
	// maxFileBytes is far more than a gateway writes.
	maxFileBytes = 256 << 10
)

// ErrLocked says that another gateway is using the folder.
var ErrLocked = errors.New("another gateway is running on it: stop that one, or give this one its own folder")

// Folder is an open data folder.
type Folder struct {
	system files.System
	dir    string
	lock   *flock.Flock
	// locked is the lock's file, and moved says that it is not the one that Moved last saw.
	locked fs.FileInfo
	moved  bool
	// mark ends the names of new files of retirements: see [Folder.SortRetirements].
	mark string
}

// Open creates the folder if need be, and locks it until Close or the end of the process.
// Only with ErrLocked is the folder nil. After any other error it may still be read, and Save tries again.
func Open(dir string) (*Folder, error) {
	return open(files.Machine, dir, flock.New(filepath.Join(dir, lockName)))
}

// OpenUnlocked is Open for a caller that keeps others out itself. It holds no file descriptor.
func OpenUnlocked(dir string) (*Folder, error) { return OpenOn(files.Machine, dir) }

// OpenOn is OpenUnlocked for any file system.
func OpenOn(system files.System, dir string) (*Folder, error) { return open(system, dir, nil) }

func open(system files.System, dir string, lock *flock.Flock) (*Folder, error) {
	folder := &Folder{system: system, dir: dir, lock: lock}
	err := folder.claim()
	if errors.Is(err, ErrLocked) {
		return nil, err
	}
	if err == nil {
		folder.removeUnfinishedSaves()
	}
	return folder, err
}

// Used reports whether a gateway may have run on a folder. Each leaves its lock's file behind.
func Used(dir string) bool {
	_, err := files.Machine.Stat(filepath.Join(dir, lockName))
	return !errors.Is(err, fs.ErrNotExist)
}

// claim creates and locks the folder, unless that is done.
func (f *Folder) claim() error {
	err := f.system.MkdirAll(f.dir)
	if err == nil && f.lock != nil {
		err = f.takeLock()
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", f.dir, err)
	}
	return nil
}

// takeLock follows the name, since a lock on a folder that has been moved, or mounted over, keeps nobody out.
func (f *Folder) takeLock() error {
	path := f.lock.Path()
	if found, err := f.system.Stat(path); err == nil && f.locked != nil && files.Same(found, f.locked) {
		return nil
	}
	f.moved, f.locked = f.moved || f.locked != nil, nil
	if err := errors.Join(f.lock.Unlock(), files.CreateEmpty(f.system, path)); err != nil {
		return err
	}
	locked, err := f.lock.TryLock()
	if err != nil || !locked {
		return cmp.Or(err, ErrLocked)
	}
	f.locked, err = f.system.Stat(path)
	return err
}

// Moved reports whether the name has come to lead to another folder since it was last asked. That lacks what was saved.
func (f *Folder) Moved() (moved bool) {
	_ = f.claim() // A save finds the same, and fails.
	moved, f.moved = f.moved, false
	return moved
}

// removeUnfinishedSaves clears what power cuts left: permits, and files named like ".peers", with some digits.
func (f *Folder) removeUnfinishedSaves() {
	for _, name := range f.system.Names(f.dir) {
		if strings.HasPrefix(name, permit.FilePrefix) || isUnfinishedSave(name) {
			_ = f.system.Remove(filepath.Join(f.dir, name))
		}
	}
}

// The names of the files that are replaced whole, and the starts of those that go on, as with a network's tag.
var (
	replacedNames = []string{
		authoritiesName, checkedName, endedKeysName, fleetName, groupKeyName, handoversName, hostingName, leasedName, leasesName,
		lineageName, linkName, outageName, pastName, peersName, revokersName, rosterName, sightingsName, spreadName, tieName,
	}
	replacedPrefixes = []string{
		clearedName + "-", historyName, hostsName + "-", interimPrefix, leavesName + "-", newLeavesName + "-",
		outageName + ".", RetirementsName + "-", RevocationsName + "-",
	}
)

func isUnfinishedSave(name string) bool {
	stem, hidden := strings.CutPrefix(strings.TrimRight(name, "0123456789"), ".")
	begins := func(prefix string) bool { return strings.HasPrefix(stem, prefix) }
	return hidden && (slices.Contains(replacedNames, stem) || slices.ContainsFunc(replacedPrefixes, begins))
}

// namesWith lists the files whose names have a prefix.
func (f *Folder) namesWith(prefix string) (names []string) {
	for _, name := range f.system.Names(f.dir) {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

// Load returns the saved peers. If the file is damaged it returns those that
// are intact together with an error. A missing file is no error.
func (f *Folder) Load() (Peers, error) {
	content, readErr := f.read(peersName)
	if errors.Is(readErr, fs.ErrNotExist) {
		return Peers{}, nil
	}
	peers, err := parsePeers(content)
	if err != nil {
		err = fmt.Errorf("%s: %w", filepath.Join(f.dir, peersName), err)
	}
	return peers, errors.Join(readErr, err)
}

// read returns as much of a file as it could get.
func (f *Folder) read(name string) (string, error) {
	content, err := f.readUpTo(name, maxFileBytes)
	return string(content), err
}

func (f *Folder) readUpTo(name string, limit int64) ([]byte, error) {
	file, err := files.Open(f.system, filepath.Join(f.dir, name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, limit))
}

// Save replaces the saved peers, atomically and durably.
func (f *Folder) Save(peers Peers) error { return f.replace(peersName, formatPeers(peers)) }

func (f *Folder) replace(name string, content []byte) error {
	if err := f.claim(); err != nil {
		return err
	}
	return f.system.Replace(filepath.Join(f.dir, name), func(file files.File) error {
		_, err := file.Write(content)
		return err
	})
}

// Close releases the lock.
func (f *Folder) Close() error {
	if f.lock == nil {
		return nil
	}
	return f.lock.Unlock()
}
