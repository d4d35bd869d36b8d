package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/base/files"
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

// Each line is read by itself, as after damage to any other.
func TestEachEventHasItsOwnProfileThoughAllAreLong(t *testing.T) {
	c := startChronicler(t, t.TempDir(), noon)
	c.kept = 200
	for run := range uint32(70) {
		for _, id := range firstIDs(10) {
			profile := bytes.Repeat([]byte{byte(id)}, wire.MaxProfileBytes)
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
		e, _ := parseEvent(soundFields(text))
		if e.Kind == ledger.KindUp && len(e.Profile) != wire.MaxProfileBytes {
			t.Fatalf("it is missing from %s", text)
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

func covers(events []Event, at time.Time) bool {
	return slices.ContainsFunc(events, func(e Event) bool {
		return e.Kind == ledger.KindGap && !e.After.IsZero() && e.After.Before(at) && !e.Time.Before(at)
	})
}

func TestAClockThatIsSetBackLeavesGapsWithTheRightTimes(t *testing.T) {
	const ahead = time.Hour
	c := startChronicler(t, t.TempDir(), noon).tell(watch.Up, 1).tell(watch.Stale, 0).store()
	unwatched := c.now.Add(time.Minute - ahead)
	c.now = c.now.Add(2 * time.Minute)
	for range 100 {
		c.tell(watch.Synced, 0)
	}
	before := c.store().Last()
	c.SetClock(0, c.now, c.now.Add(-ahead))
	events, stepped := c.store().events(before), c.now.Add(-ahead)
	if !covers(events, unwatched) || !covers(events, stepped) || covers(events, stepped.Add(-time.Minute)) {
		t.Errorf("got %+v", events)
	}
}

// badBlock is a file whose second block cannot be read.
type badBlock struct{ files.File }

func (b badBlock) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 2*blockBytes && offset+int64(len(buffer)) > blockBytes {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(buffer, offset)
}

func TestABadBlockCostsOnlyItsOwnEvents(t *testing.T) {
	dir := t.TempDir()
	startChronicler(t, dir, noon).tell(watch.Up, firstIDs(200)...).store().crash()
	c := startChronicler(t, dir, noon.Add(time.Minute))
	spoiled, err := os.Stat(c.path)
	must(t, err)
	c.content = func(file files.File) io.ReaderAt {
		if opened, _ := file.Stat(); os.SameFile(opened, spoiled) {
			return badBlock{file}
		}
		return file
	}
	for range lastingAfter/time.Second + 1 {
		if found, _ := c.stat(); !unchanged(found, spoiled) || c.tell(watch.Synced, 0).Save(c.now, false) == nil {
			t.Fatal("a brief failure has passed for a bad block, or for none")
		}
	}
	events := c.tell(watch.Up, 999).store().events(Cursor{})
	if got := told(events); !regexp.MustCompile(`up 0, .*up 2\d, unrecorded, up 5\d, .*up 199, .*up 999`).MatchString(got) {
		t.Errorf("got %s", got)
	}
}

// Its number has gone to another event by then.
func TestALineThatLacksOnlyItsNewlineStaysTorn(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1).store().tell(watch.Down, 1).store()
	stored, err := os.ReadFile(c.path)
	must(t, err)
	down := bytes.LastIndex(stored, []byte(" down "))
	must(t, errors.Join(os.WriteFile(c.path, stored[:down+bytes.IndexByte(stored[down:], '\n')], 0o600), c.History.folder.Close()))
	c = startChronicler(t, dir, noon.Add(time.Minute)).tell(watch.Up, 2).store()
	events, err := c.Read(Cursor{}, 100, c.now)
	if err != nil || slices.ContainsFunc(events, func(e Event) bool { return e.Kind == ledger.KindDown && e.Noted.Before(noon.Add(time.Minute)) }) {
		t.Errorf("got %v: %v", events, err)
	}
}
