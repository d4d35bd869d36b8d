package store

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func TestDamageToTheNewestEventsLeavesAGap(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1).store().tell(watch.Down, 1).store()
	died := c.now
	c.now = c.now.Add(time.Hour)
	c.store().crash()
	stored, err := os.ReadFile(c.path)
	must(t, err)
	must(t, os.WriteFile(c.path, bytes.Replace(stored, []byte("down"), []byte("dawn"), 1), 0o600))
	events := startChronicler(t, dir, c.now).store().events(Cursor{})
	if !slices.ContainsFunc(events, func(e Event) bool { return e.Reason == ledger.Unrecorded && e.After.Before(died) && e.Time.After(died) }) {
		t.Errorf("no gap covers the lost event: %s", told(events))
	}
}

// Release 0.6.0 reads each line by itself, and damage to one then touches no other.
func TestEachEventHasItsOwnProfileWhileThereIsRoom(t *testing.T) {
	c, long := startChronicler(t, t.TempDir(), noon), bytes.Repeat([]byte{1}, wire.MaxProfileBytes)
	c.kept = 200
	for run := range uint32(600) {
		c.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 1}, Run: 1 + run, Profile: alike.Of(long)}, c.now)
	}
	stored, err := os.ReadFile(c.store().path)
	must(t, err)
	for text := range bytes.Lines(stored) {
		if e, _ := parseEvent(soundFields(text)); c.headEnd == 0 || e.Kind == ledger.KindUp && !bytes.Equal(e.Profile, long) {
			t.Fatalf("it is trimmed up to %d, and has %s", c.headEnd, text)
		}
	}
}

func TestTheGapForADamagedGapCoversAsMuch(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1).tell(watch.Stale, 0).store()
	c.now = c.now.Add(time.Hour)
	c.tell(watch.Up, 2).tell(watch.Synced, 0).tell(watch.Up, 3).store().crash()
	stored, err := os.ReadFile(c.path)
	must(t, err)
	stored[bytes.LastIndex(stored, []byte("gap"))]++
	must(t, os.WriteFile(c.path, stored, 0o600))
	events, unwatched := startChronicler(t, dir, c.now).events(Cursor{}), noon.Add(time.Minute)
	if !slices.ContainsFunc(events, func(e Event) bool {
		return e.Kind == ledger.KindGap && e.After.Before(unwatched) && e.Time.After(unwatched)
	}) {
		t.Errorf("no gap covers that hour: %s", told(events))
	}
}
