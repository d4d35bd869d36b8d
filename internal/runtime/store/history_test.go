package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// readAll reads in pages, so that each kind of cursor is used.
func readAll(t testing.TB, h *History, after Cursor, limit int, now time.Time) (all []Event) {
	t.Helper()
	for {
		page, err := h.Read(after, limit, now)
		if err != nil || len(page) > limit {
			t.Fatalf("after %v: %d events, %v", after, len(page), err)
		}
		if len(page) == 0 {
			return all
		}
		all, after = append(all, page...), page[len(page)-1].Cursor
	}
}

// replay returns what a history adds up to.
func replay(t testing.TB, h *History, now time.Time) map[skipplus.ID]ledger.State {
	states := map[skipplus.ID]ledger.State{}
	after := map[ledger.Kind]ledger.State{ledger.KindUp: ledger.Up, ledger.KindDown: ledger.Dark, ledger.KindUnretired: ledger.Dark, ledger.KindRetired: ledger.Retired}
	for _, e := range readAll(t, h, Cursor{}, 1000, now) {
		if e.Kind != ledger.KindGap {
			states[e.IDs.From] = after[e.Kind]
		}
	}
	return states
}

// chronicler is a run with a standing picture.
type chronicler struct {
	*run
	*History
	watch *ledger.Watch
}

func startChronicler(t testing.TB, dir string, now time.Time) *chronicler {
	r := startRun(t, dir, "net")
	r.now = now
	return r.chronicle()
}

func (r *run) chronicle() *chronicler {
	r.Chronicle(everyID)
	c := &chronicler{r, r.outage.History, r.Open(everyID)}
	c.watch.Note(watch.Event{Kind: watch.Synced}, r.now)
	return c
}

func (c *chronicler) tell(kind watch.Kind, ids ...skipplus.ID) *chronicler {
	c.now = c.now.Add(time.Second)
	for _, id := range ids {
		gateway := wire.Pointer{ID: id, Address: netip.MustParseAddrPort("10.0.0.1:7470")}
		c.watch.Note(watch.Event{Kind: kind, Gateway: gateway, Run: 7, Profile: alike.Of([]byte("a \n name")), Reason: watch.ReasonPower}, c.now)
	}
	return c
}

func (c *chronicler) store() *chronicler {
	c.save()
	must(c.t, c.Save(c.now, false))
	return c
}

func (c *chronicler) events(after Cursor) []Event { return readAll(c.t, c.History, after, 7, c.now) }

func told(events []Event) string {
	var words []string
	for _, e := range events {
		switch {
		case e.Kind == ledger.KindGap:
			words = append(words, e.Reason)
		case e.Restated:
			words = append(words, fmt.Sprintf("(%s %d)", e.Kind, e.IDs.From))
		default:
			words = append(words, fmt.Sprintf("%s %d", e.Kind, e.IDs.From))
		}
	}
	return strings.Join(words, ", ")
}

func (c *chronicler) mustTell(after Cursor, want string) {
	c.t.Helper()
	if got := told(c.events(after)); got != want {
		c.t.Errorf("got  %s\nwant %s", got, want)
	}
}

func firstIDs(count skipplus.ID) (ids []skipplus.ID) {
	for id := range count {
		ids = append(ids, id)
	}
	return ids
}

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func TestEachEventIsStoredInOrderAndNeverChanges(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1, 2).tell(watch.Suspect, 1).tell(watch.Up, 1).tell(watch.Down, 1)
	_, _ = c.Retire(skipplus.WholeLine, c.now) // The events show a failure.
	c.Unretire(skipplus.WholeLine, c.now)
	c.mustTell(Cursor{}, "") // Nothing is served before it is synced.
	c.tell(watch.Up, 1).tell(watch.Down, 1).store()
	c.mustTell(Cursor{}, "unrecorded, unwatched, up 1, up 2, down 1, retired 1, unretired 1, up 1, down 1")
	before := c.events(Cursor{})
	died := noon.Add(4 * time.Second)
	if want := (ledger.Entry{
		Kind: ledger.KindDown, Noted: died, IDs: skipplus.Only(1), Address: netip.MustParseAddrPort("10.0.0.1:7470"), Run: 7,
		Profile: []byte("a \n name"), Reason: watch.ReasonPower, Date: ledger.Date{Time: died, Witnessed: true},
		Outage: ledger.OutageID{Run: 7, Known: true},
	}); !reflect.DeepEqual(before[4].Entry, want) {
		t.Errorf("got %+v", before[4])
	}

	c.crash()
	c = startChronicler(t, dir, noon.Add(time.Hour))
	c.SetClock(0, c.now, c.now.Add(-48*time.Hour))
	c.store().mustTell(before[len(before)-1].Cursor, "unrecorded, down 2, unwatched, unrecorded, unrecorded")
	if after := c.events(Cursor{}); !reflect.DeepEqual(after[:len(before)], before) {
		t.Errorf("they were\n%+v\nand are\n%+v", before, after)
	}
}

func TestACursorFromBeforeARestoreIsRefusedThoughItsNumberIsUsedAgain(t *testing.T) {
	for _, running := range []bool{false, true} {
		dir, backup := t.TempDir(), t.TempDir()
		c := startChronicler(t, dir, noon).tell(watch.Up, 1, 2).store()
		copyFiles(t, dir, backup)
		kept := c.Last()
		lost := c.tell(watch.Down, 1).store().Last()
		if copyFiles(t, backup, dir); !running {
			c.crash()
			c = startChronicler(t, dir, c.now)
		}
		for range 2 {
			if _, err := c.Read(lost, 1, c.now); !errors.Is(err, ErrCursorRestored) {
				t.Errorf("running %t: got %v", running, err)
			}
			c.store()
		}
		c.mustTell(kept, map[bool]string{true: "unrecorded, (down 1)", false: "unrecorded, down 1, down 2, unwatched"}[running])
	}
}

func TestAnOlderCheckpointPutsNothingFalseInTheHistory(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1, 2).tell(watch.Down, 2).store()
	backup := content(t, dir, outageName)
	last := c.tell(watch.Down, 1).tell(watch.Up, 2).store().Last()
	c.crash()
	put(t, dir, outageName, backup)
	r := startRun(t, dir, "net")
	r.Chronicle(everyID)
	c = &chronicler{r, r.outage.History, r.Open(everyID)}
	c.store().tell(watch.Up, 2).tell(watch.Synced, 0).store().mustTell(last, "unrecorded, up 2, down 1, unwatched")
}

func TestTheHistoryFollowsTheInventory(t *testing.T) {
	c := startChronicler(t, t.TempDir(), noon)
	c.SetInventory([]skipplus.ID{1, 2})
	c.tell(watch.Up, 1, 3).tell(watch.Down, 1, 3).store()
	c.SetInventory([]skipplus.ID{2, 3})
	c.store().mustTell(Cursor{}, "unrecorded, unwatched, up 1, down 1, (unlisted 1), (down 3)")
}

func TestNobodyStaysDarkInTheHistoryOnceThePictureLacksThem(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1, 2).tell(watch.Down, 1, 2).store()
	last := c.Last()
	c.Chronicle([]skipplus.Range{skipplus.Only(1)})
	c.store().mustTell(last, "(unlisted 2)")
	c.crash()
	startChronicler(t, dir, c.now).store().mustTell(last, "(unlisted 2), unrecorded, unwatched, (down 2)")
}

func TestAnOutageThatOnlyTheHistoryStillHasIsListedAgain(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1, 2).tell(watch.Down, 1, 2).store()
	c.crash()
	must(t, os.Remove(filepath.Join(dir, "outage")))
	c = startChronicler(t, dir, c.now).tell(watch.Up, 2).store()
	if dark, _ := c.Retire(skipplus.WholeLine, c.now); dark != 1 {
		t.Errorf("the list has %d dark, and the history %v", dark, replay(t, c.History, c.now))
	}
}

func TestATrimmedHistoryRefusesOldCursorsAndStillAddsUpToThePicture(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, 1000).tell(watch.Down, 1000).store()
	first, follower := c.Last(), c.Last()
	c.kept = 600
	for range 20 {
		c.now = c.now.Add(trimPause)
		c.tell(watch.Up, firstIDs(100)...).tell(watch.Down, firstIDs(100)...).store()
		for _, e := range c.events(follower) {
			if e.Cursor.Number != follower.Number+1 {
				t.Fatalf("%v follows %v", e.Cursor, follower)
			}
			follower = e.Cursor
		}
	}
	for range 2 {
		_, err := c.Read(first, 1, c.now)
		if count := len(c.events(Cursor{})); !errors.Is(err, ErrCursorTooOld) || count < 600 || count > 1100 || replay(t, c.History, c.now)[1000] != ledger.Dark {
			t.Errorf("%d events are left, and an old cursor gives %v", count, err)
		}
		c.crash()
		c = startChronicler(t, dir, c.now)
	}
}

func TestDamageAnywhereLeavesAGapAndNoSilentSkip(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon).tell(watch.Up, firstIDs(200)...).tell(watch.Down, firstIDs(200)...).store()
	c.crash()
	name, events := filepath.Base(c.path), c.events(Cursor{})
	whole := content(t, dir, name)
	for seed := range uint64(60) {
		random, text := rand.New(rand.NewPCG(seed, 0)), []byte(whole)
		switch at := random.IntN(len(text)); seed % 4 {
		case 0:
			text[at] ^= 1 << random.IntN(8)
		case 1:
			text = text[:at]
		case 2:
			clear(text[at:min(at+4096, len(text))])
		case 3:
			text = append(text, text[at:]...)
		}
		put(t, dir, name, string(text))
		c = startChronicler(t, dir, c.now).store()
		next := uint64(1)
		for _, e := range c.events(Cursor{}) {
			if old := e.Cursor.Tag == events[0].Cursor.Tag; e.Kind != ledger.KindGap && (e.Cursor.Number != next || old && !reflect.DeepEqual(e, events[next-1])) {
				t.Fatalf("seed %d: got %+v in place of entry %d", seed, e, next)
			}
			next = e.Cursor.Number + 1
		}
		if states := replay(t, c.History, c.now); slices.ContainsFunc(firstIDs(200), func(id skipplus.ID) bool { return states[id] != ledger.Dark }) {
			t.Errorf("seed %d: it does not add up to the picture", seed)
		}
		c.crash()
	}
}

// flood makes more events than memory has room for.
func (c *chronicler) flood() {
	const events = 50_000
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, wire.MaxProfileBytes)
	for run := range uint32(events) {
		_, _ = random.Read(noise)
		c.watch.Note(watch.Event{Kind: watch.Up, Run: run, Profile: alike.Of(noise)}, c.now)
	}
}

func TestWhatADiskHasRefusedIsStoredLaterOrElseToldAsAGap(t *testing.T) {
	for count, wantGap := range map[skipplus.ID]bool{100: false, 20000: false, 200: true} {
		dir := filepath.Join(t.TempDir(), "data")
		c := startChronicler(t, dir, noon).store()
		before := c.Last()
		// A file in the folder's place stops even root.
		must(t, errors.Join(os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
		if wantGap {
			c.flood()
		}
		for _, kind := range []watch.Kind{watch.Up, watch.Down} {
			if c.tell(kind, firstIDs(count)...).Save(c.now, false) == nil {
				t.Fatal("the save has worked")
			}
		}
		must(t, errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)))
		events := readAll(t, c.store().History, before, 5000, c.now)
		gap := slices.ContainsFunc(events, func(e Event) bool { return e.Reason == ledger.Unrecorded })
		states := replay(t, c.History, c.now)
		if gap != wantGap || !gap && len(events) != int(2*count) || slices.ContainsFunc(firstIDs(count), func(id skipplus.ID) bool { return states[id] != ledger.Dark }) {
			t.Errorf("of %d gateways: %d events, a gap: %t", count, len(events), gap)
		}
	}
}

func TestACursorIsTakenOnlyAsItWasGiven(t *testing.T) {
	given := Cursor{1 << 40, 0xabc}
	if got, err := ParseCursor(given.String()); got != given || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
	for _, text := range []string{"1", "1-abc", "-1-00000abc", given.String() + " ", "x"} {
		if _, err := ParseCursor(text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}

func BenchmarkAStorm(b *testing.B) {
	ids := firstIDs(12000)
	c := startChronicler(b, b.TempDir(), noon)
	for c.Last().Number < KeptEntries {
		c.tell(watch.Up, ids...).store().tell(watch.Down, ids...).store()
	}
	b.Run("open a full history", func(b *testing.B) {
		for b.Loop() {
			must(b, c.run.folder.History("net", c.Ledger).open(c.now))
		}
	})
	b.Run("store and replay a return and a storm", func(b *testing.B) {
		for b.Loop() {
			before := c.Last()
			c.now = c.now.Add(trimPause)
			c.tell(watch.Up, ids...).store().tell(watch.Down, ids...).store()
			readAll(b, c.History, before, 1000, c.now)
		}
	})
}
