package store

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func TestAGatewayThatLeavesTheInventoryDuringATrimIsUnlisted(t *testing.T) {
	c := startChronicler(t, t.TempDir(), noon).tell(watch.Up, 1000).tell(watch.Down, 1000)
	c.tell(watch.Up, firstIDs(900)...).store()
	c.kept = 600
	c.SetInventory(firstIDs(900))
	must(t, c.trim())
	before := c.Last()
	c.store().mustTell(before, "(unlisted 1000)")
}

func TestAMoveIsDatedWhenItIsSeen(t *testing.T) {
	c := startChronicler(t, t.TempDir(), noon).tell(watch.Up, 1).tell(watch.Up, 2).store()
	before := c.Last()
	c.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 1, Address: netip.MustParseAddrPort("10.0.0.2:7470")}, Run: 7}, c.now)
	if events := c.store().events(before); len(events) != 1 || events[0].Date != (ledger.Date{Time: c.now, Witnessed: true}) {
		t.Errorf("got %+v", events)
	}
}

func TestTheLongestProfilesFitTheLimitAndOutlastTrims(t *testing.T) {
	dir := t.TempDir()
	c := startChronicler(t, dir, noon)
	// These are a hundredth of a full history, and of the fleet.
	const kept, fleet = KeptEntries / 100, 600
	profileOf := func(id skipplus.ID) []byte {
		return bytes.Repeat([]byte{byte(id), byte(id >> 8)}, wire.MaxProfileBytes/2)
	}
	c.kept = kept
	for run := range uint32(12) {
		c.now = c.now.Add(trimPause)
		for _, id := range firstIDs(fleet) {
			gateway := wire.Pointer{ID: id, Address: netip.MustParseAddrPort("[2001:1db8:1111:2222:3333:4444:5555:6666]:17470")}
			c.watch.Note(watch.Event{Kind: watch.Up, Gateway: gateway, Run: 1<<31 + run, Profile: alike.Of(profileOf(id))}, c.now)
		}
		if size := c.store().known.Size(); size > 2_000_000 {
			t.Fatalf("it takes %d bytes", size)
		}
	}
	c.crash()
	events := readAll(t, startChronicler(t, dir, c.now).History, Cursor{}, 1000, c.now)
	if len(events) < kept || events[0].Cursor.Number == 1 || slices.ContainsFunc(events, func(e Event) bool {
		return e.Kind == ledger.KindUp && !bytes.Equal(e.Profile, profileOf(e.IDs.From))
	}) {
		t.Errorf("%d events are left from %v on, or one has lost its profile", len(events), events[0].Cursor)
	}
}

func TestWhatDecaysInAnOpenHistoryIsRestated(t *testing.T) {
	c := startChronicler(t, t.TempDir(), noon).tell(watch.Up, 1).tell(watch.Down, 1).tell(watch.Up, 2).store()
	stored, err := os.ReadFile(c.path)
	must(t, errors.Join(err, os.WriteFile(c.path, bytes.Replace(stored, []byte("down"), []byte("dawn"), 1), 0o600)))
	must(t, os.Chtimes(c.path, c.known.ModTime(), c.known.ModTime()))
	if _, err = c.Read(Cursor{}, 10, c.now); !errors.Is(err, errHistoryChanged) {
		t.Errorf("the first read gives %v", err)
	}
	if states := replay(t, c.store().History, c.now); states[1] != ledger.Dark {
		t.Errorf("it adds up to %v", states)
	}
}

func TestIDsThatAreNoLongerRetiredLeaveRoomForOthers(t *testing.T) {
	r := startRun(t, t.TempDir(), "net").see(1<<40, watch.Up, watch.Synced, watch.Down)
	undone := retirementsOf(firstIDs(register.MaxWritten)...)
	for i := range undone {
		undone[i].Version++
	}
	r.Follow(r.write(undone), r.now)
	count, err := r.Retire(skipplus.Only(1<<40), r.now)
	if (count == 0) != (err != nil) {
		t.Errorf("retired %d: %v", count, err)
	}
	knownbug.Always(t, "n-register-holds-98304-ids", err)
}
