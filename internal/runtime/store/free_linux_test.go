package store

import (
	"bytes"
	"io"
	"reflect"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func TestAHistoryWithNoRoomForACopyIsTrimmedInPlace(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1000).tell(watch.Down, 1000)
	died := c.now
	blocks := func() int64 { return c.known.Sys().(*syscall.Stat_t).Blocks }
	for range 3 {
		c.kept = KeptEntries
		before, used := c.tell(watch.Down, firstIDs(900)...).tell(watch.Up, firstIDs(900)...).store().events(Cursor{}), blocks()
		c.kept = 200
		must(t, c.trimBy(func(func(io.Writer) error) error { return syscall.ENOSPC }))
		after := c.store().events(Cursor{})
		if len(after) < 200 || !reflect.DeepEqual(before[len(before)-200:], after[len(after)-200:]) || blocks() > used/2 {
			t.Fatalf("%d blocks of %d are left, with %s", blocks(), used, told(after))
		}
		if e := after[1]; e.Kind != ledger.KindDown || !e.Time.Equal(died) {
			t.Errorf("the outage that lasts has become %+v", e)
		}
	}
	want := c.events(Cursor{})
	c.crash()
	if got := startChronicler(t, dir, c.now).events(Cursor{}); !reflect.DeepEqual(got, want) {
		t.Errorf("after a restart: %s", told(got))
	}
}

// fullSystem has no room to fill a hole.
type fullSystem struct{ files.System }

type fullFile struct{ files.File }

func (s fullSystem) OpenFile(path string, flags int) (files.File, error) { //nolint:ireturn // The system decides the type.
	file, err := s.System.OpenFile(path, flags)
	return fullFile{file}, err
}

func (f fullFile) WriteAt(text []byte, offset int64) (int, error) {
	present := make([]byte, len(text))
	_, _ = f.ReadAt(present, offset)
	if hole := bytes.IndexByte(present, 0); hole >= 0 {
		written, _ := f.File.WriteAt(text[:hole], offset)
		return written, syscall.ENOSPC
	}
	return f.File.WriteAt(text, offset)
}

func TestAHeadThatHasNoRoomToGrowTearsNoHistory(t *testing.T) {
	dir, noRoom := t.TempDir(), func(func(io.Writer) error) error { return syscall.ENOSPC }
	c := startChronicler(t, dir, noon).tell(watch.Up, 1000, 1001, 1002).tell(watch.Down, 1000)
	churn := func() {
		c.kept = KeptEntries
		c.tell(watch.Down, firstIDs(900)...).tell(watch.Up, firstIDs(900)...).store()
		c.kept = 200
	}
	churn()
	must(t, c.trimBy(noRoom))
	c.tell(watch.Down, 1001, 1002)
	churn()
	want := c.events(Cursor{})
	c.History.folder.system = fullSystem{c.History.folder.system}
	if err := c.trimBy(noRoom); !isFull(err) {
		t.Fatalf("the trim has ended with %v", err)
	}
	c.crash()
	if got := startChronicler(t, dir, c.now).events(Cursor{}); !reflect.DeepEqual(got, want) {
		t.Errorf("%d events are left of %d, from %s", len(got), len(want), told(got[:min(len(got), 5)]))
	}
}
