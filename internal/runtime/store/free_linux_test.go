package store

import (
	"io"
	"reflect"
	"syscall"
	"testing"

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
