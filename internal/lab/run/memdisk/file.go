package memdisk

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorBytes are overwritten whole or not at all, as disks promise. The outage file's first line relies on that.
const sectorBytes = 512

type inode struct {
	content []byte
	// synced never changes in place. With the unsynced edits it makes content.
	synced   []byte
	unsynced []edit
	changed  int
}

// edit writes bytes at an offset, or else truncates there.
type edit struct {
	offset    int
	bytes     []byte
	truncates bool
}

func (e edit) applyTo(content []byte) []byte {
	end := e.offset + len(e.bytes)
	content = append(content, make([]byte, max(end-len(content), 0))...)
	copy(content[e.offset:], e.bytes)
	if e.truncates {
		return content[:end]
	}
	return content
}

func (i *inode) info() info { return info{i, len(i.content), i.changed} }

func (i *inode) sync() { i.synced, i.unsynced = slices.Clone(i.content), nil }

// tear keeps the first few of the unsynced edits, and the last of those only in part. What adds to the file may end anywhere.
func (i *inode) tear(random *rand.Rand) {
	kept := i.unsynced[:random.IntN(len(i.unsynced)+1)]
	i.content = slices.Clone(i.synced)
	for index, e := range kept {
		if index == len(kept)-1 {
			end := e.offset + random.IntN(len(e.bytes)+1)
			if end < len(i.content) {
				end = max(end/sectorBytes*sectorBytes, e.offset)
			}
			e.bytes = e.bytes[:end-e.offset]
		}
		i.content = e.applyTo(i.content)
	}
	i.sync()
}

// file is an open one.
type file struct {
	disk   *Disk
	inode  *inode
	offset int64
}

func (f *file) edit(e edit) error {
	if err := f.disk.change(); err != nil {
		return err
	}
	i := f.inode
	i.content, i.unsynced, i.changed = e.applyTo(i.content), append(i.unsynced, e), f.disk.changes
	return nil
}

func (f *file) ReadAt(into []byte, offset int64) (int, error) {
	return bytes.NewReader(f.inode.content).ReadAt(into, offset)
}

func (f *file) Read(into []byte) (int, error) {
	count, err := f.ReadAt(into, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

// WriteAt writes as much as there is room for.
func (f *file) WriteAt(from []byte, offset int64) (int, error) {
	growth := max(int(offset)+len(from)-len(f.inode.content), 0)
	lacking := max(growth-max(f.disk.Capacity-f.disk.Used(), 0), 0)
	count := max(len(from)-lacking, 0)
	if count > 0 {
		if err := f.edit(edit{offset: int(offset), bytes: slices.Clone(from[:count])}); err != nil {
			return 0, err
		}
	}
	if count < len(from) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func (f *file) Write(from []byte) (int, error) {
	count, err := f.WriteAt(from, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Seek(offset int64, whence int) (int64, error) {
	f.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: int64(len(f.inode.content))}[whence]
	return f.offset, nil
}

func (f *file) Truncate(size int64) error { return f.edit(edit{offset: int(size), truncates: true}) }

func (f *file) Sync() error {
	err := f.disk.sync()
	if err == nil {
		f.inode.sync()
	}
	return err
}

func (f *file) Stat() (fs.FileInfo, error) { return f.inode.info(), nil }

func (*file) Close() error { return nil }
