// Package memdisk is a file system in memory, with one folder. It fills up, and a power cut tears its writes and loses what was not synced.
//
// Changes of names reach the disk in order, as in a journal, and so do the writes to each file. Nothing orders those with one another but a sync.
package memdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
)

// ErrNoPower is what all fails with, from the change that [Disk.FailAfter] has named until [Disk.PowerCut].
var ErrNoPower = errors.New("the power has failed")

// Unlimited is the capacity of a disk that never fills up.
const Unlimited = math.MaxInt

// Disk is a [files.System].
type Disk struct {
	// BeforeSync, unless nil, is where a writer waits for the disk.
	BeforeSync func()
	detached   bool

	// Capacity is how many bytes all files may have.
	Capacity int

	random *rand.Rand
	names  folder
	// durable has the names as they were last synced, and then as they were after each change since.
	durable []folder
	// changes counts them all, and dates each file. The power fails when it comes to failsAt.
	changes, failsAt int
}

type folder map[string]*inode

// New returns an empty one.
func New(random *rand.Rand) *Disk {
	return &Disk{Capacity: Unlimited, random: random, names: folder{}, durable: []folder{{}}, failsAt: math.MaxInt}
}

// FailAfter lets so many more changes and syncs through, and no further one.
func (d *Disk) FailAfter(changes int) { d.failsAt = d.changes + changes }

// Failed reports whether that has happened.
func (d *Disk) Failed() bool { return d.changes > d.failsAt }

// Detach has every change fail during some work, which is what a killed process would have gone on to do.
func (d *Disk) Detach(work func()) {
	d.detached = true
	defer func() { d.detached = false }()
	work()
}

// sync comes before each.
func (d *Disk) sync() error {
	if d.BeforeSync != nil {
		d.BeforeSync()
	}
	return d.change()
}

// change comes before each.
func (d *Disk) change() error {
	if d.detached {
		return ErrNoPower
	}
	d.changes++
	if d.Failed() {
		return ErrNoPower
	}
	return nil
}

// PowerCut keeps what was synced, and a random part of the rest.
func (d *Disk) PowerCut() {
	d.names = d.durable[d.random.IntN(len(d.durable))]
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		d.names[name].tear(d.random)
	}
	d.durable, d.failsAt = []folder{maps.Clone(d.names)}, math.MaxInt
}

// Synced returns another disk, with only what no power cut could take from this one.
func (d *Disk) Synced() *Disk {
	other := New(d.random)
	for name, i := range d.durable[0] {
		other.names[name] = &inode{content: slices.Clone(i.synced), synced: i.synced}
	}
	return other
}

// Backup returns the content of each file.
func (d *Disk) Backup() map[string][]byte {
	backup := map[string][]byte{}
	for name, i := range d.names {
		backup[name] = slices.Clone(i.content)
	}
	return backup
}

// Restore copies a backup over the folder, and syncs that.
func (d *Disk) Restore(backup map[string][]byte) {
	d.changes++
	for name, content := range backup {
		d.names[name] = &inode{content: slices.Clone(content), synced: content, changed: d.changes}
	}
	d.durable = []folder{maps.Clone(d.names)}
}

// Used returns how many bytes the files have.
func (d *Disk) Used() (bytes int) {
	for _, i := range d.names {
		bytes += len(i.content)
	}
	return bytes
}

// rename has a file, unless that is nil, take a name, and another name go, unless that is empty.
func (d *Disk) rename(i *inode, name, gone string) error {
	if err := d.change(); err != nil {
		return err
	}
	delete(d.names, filepath.Base(gone))
	if i != nil {
		d.names[filepath.Base(name)] = i
	}
	d.durable = append(d.durable, maps.Clone(d.names))
	return nil
}

func (d *Disk) find(path string) (*inode, error) {
	i := d.names[filepath.Base(path)]
	if i == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return i, nil
}

// OpenFile heeds only O_CREATE and O_EXCL.
func (d *Disk) OpenFile(path string, flags int) (files.File, error) { //nolint:ireturn // files.System says so.
	i, err := d.find(path)
	switch {
	case err == nil && flags&os.O_EXCL != 0:
		err = fs.ErrExist
	case err != nil && flags&os.O_CREATE != 0:
		i = &inode{changed: d.changes}
		err = d.rename(i, path, "")
	}
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: i}, nil
}

// Stat knows no folder.
func (d *Disk) Stat(path string) (fs.FileInfo, error) {
	i, err := d.find(path)
	if err != nil {
		return nil, err
	}
	return i.info(), nil
}

// Lstat is Stat.
func (d *Disk) Lstat(path string) (fs.FileInfo, error) { return d.Stat(path) }

// Names lists the one folder.
func (d *Disk) Names(string) []string { return slices.Sorted(maps.Keys(d.names)) }

// MkdirAll has nothing to do.
func (*Disk) MkdirAll(string) error { return nil }

// Remove removes a name.
func (d *Disk) Remove(path string) error {
	if _, err := d.find(path); err != nil {
		return err
	}
	return d.rename(nil, "", path)
}

// Rename replaces any file of the new name.
func (d *Disk) Rename(from, to string) error {
	i, err := d.find(from)
	if err != nil {
		return err
	}
	return d.rename(i, to, from)
}

// Link gives a file a second name.
func (d *Disk) Link(from, to string) error {
	i, err := d.find(from)
	if err != nil {
		return err
	}
	if _, err = d.find(to); err == nil {
		return fs.ErrExist
	}
	return d.rename(i, to, "")
}

// Replace takes the same steps as the machine's.
func (d *Disk) Replace(path string, write func(files.File) error) error {
	pending := fmt.Sprintf(".%s%d", filepath.Base(path), d.changes)
	err := files.Write(d, pending, os.O_CREATE|os.O_EXCL, func(f files.File) error {
		if err := write(f); err != nil {
			return err
		}
		return f.Sync()
	})
	if err == nil {
		err = d.Rename(pending, path)
	}
	if err != nil {
		_ = d.Remove(pending) // What is left is cleared at the next start.
		return err
	}
	return d.Sync(filepath.Dir(path))
}

// Sync takes any path that is no file's for the folder's.
func (d *Disk) Sync(path string) error {
	if err := d.sync(); err != nil {
		return err
	}
	if i, err := d.find(path); err == nil {
		i.sync()
	} else {
		d.durable = d.durable[len(d.durable)-1:]
	}
	return nil
}

// info is a file's, at one time.
type info struct {
	inode         *inode
	size, changed int
}

func (info) Name() string         { return "" }
func (i info) Size() int64        { return int64(i.size) }
func (info) Mode() fs.FileMode    { return 0o600 }
func (i info) ModTime() time.Time { return time.Unix(int64(i.changed), 0) }
func (info) IsDir() bool          { return false }
func (i info) Sys() any           { return i.inode }
