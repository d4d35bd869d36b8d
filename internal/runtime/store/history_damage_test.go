package store

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

// linesWithNoProfile stores and trims the events of ten gateways, of which so many have the longest profile.
// Release 0.6.0 reads each line by itself.
func linesWithNoProfile(t *testing.T, long skipplus.ID) (count int) {
	c := startChronicler(t, t.TempDir(), noon)
	c.kept = 200
	for run := range uint32(70) {
		for _, id := range firstIDs(10) {
			profile := []byte("short")
			if id < long {
				profile = bytes.Repeat([]byte{byte(id)}, wire.MaxProfileBytes)
			}
			c.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: id}, Run: 1 + run, Profile: alike.Of(profile)}, c.now)
		}
		if c.now = c.now.Add(trimPause); run%10 == 0 {
			c.store()
		}
	}
	stored, err := os.ReadFile(c.store().path)
	if err != nil || c.headEnd == 0 {
		t.Fatalf("it is trimmed up to %d: %v", c.headEnd, err)
	}
	for text := range bytes.Lines(stored) {
		if e, _ := parseEvent(soundFields(text)); e.Kind == ledger.KindUp && len(e.Profile) == 0 {
			count++
		}
	}
	return count
}

func TestEachEventHasItsOwnProfileWhileThereIsRoom(t *testing.T) {
	if count := linesWithNoProfile(t, 3); count > 0 {
		t.Errorf("%d have none", count)
	}
}

func TestEachEventHasItsOwnProfileThoughAllAreLong(t *testing.T) {
	var shown error
	if count := linesWithNoProfile(t, 10); count > 0 {
		shown = fmt.Errorf("%d have none", count)
	}
	knownbug.Always(t, "n-long-profiles-lost-from-the-history", shown)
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
