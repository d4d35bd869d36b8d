package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func retirementsOf(ids ...skipplus.ID) (entries []register.Entry) {
	for _, id := range ids {
		entries = append(entries, register.Retirement(id, register.Reversed(0), noon.UnixMilli()))
	}
	return entries
}

func TestADamagedRegisterGivesOnlyTrueEntriesAndIsKept(t *testing.T) {
	dir := t.TempDir()
	folder := openFolder(t, dir)
	whole, _ := register.Table{}.With(slices.Values(retirementsOf(1, 2, 3)))
	saved := folder.Register(RetirementsName, "net")
	must(t, saved.Save(whole))
	text := content(t, dir, saved.current)
	for at := range len(text) {
		flipped := []byte(text)
		flipped[at] ^= 4
		for lost, damaged := range map[int]string{2: string(flipped), 3: text[:at]} {
			put(t, dir, saved.current, damaged)
			r := folder.Register(RetirementsName, "net")
			err := r.Refresh()
			if _, made := whole.With(r.Table().All()); !errors.Is(err, ErrRegisterDamaged) || len(made) > 0 || r.Table().Summary().Len < 3-lost {
				t.Fatalf("%q gives %v and %v", damaged, slices.Collect(r.Table().All()), err)
			}
		}
	}
	r := folder.Register(RetirementsName, "net")
	_ = r.Refresh() // It is damaged, as above.
	must(t, errors.Join(r.Save(whole), r.Refresh()))
	if len(r.files) != 2 || !r.Has(whole) {
		t.Errorf("the files are %v", r.files)
	}
}

func TestACopyThatJunkHasEmptiedIsFilledFromTheDisk(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net")
	r.write(retirementsOf(1, 2))
	r.save().copy = register.Table{}
	r.write(retirementsOf(3))
	if r.save().expect(false, 1, 2, 3).stop(); r.copy.Summary().Len != 3 {
		t.Errorf("the copy has %+v", r.copy.Summary())
	}
	startRun(t, dir, "net").expect(false, 1, 2, 3)
	if _, err := os.Stat(r.outage.outage.path(outageName)); err == nil {
		t.Error("a gateway that watches nothing has an outage file")
	}
}

func TestOnlyWhatOthersHaveDecidedMayWaitForTheDisk(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net")
	for id := range skipplus.ID(2) {
		r.write(retirementsOf(id))
		if r.save(); r.outage.Pending() != (id == 1) {
			t.Errorf("after %d, pending is %t", id, r.outage.Pending())
		}
	}
	if r.retire(2); r.outage.Pending() {
		t.Error("its own decision waits")
	}
	r.write(retirementsOf(3))
	r.now = r.now.Add(registerRest)
	r.save().crash()
	startRun(t, dir, "net").expect(false, 0, 1, 2, 3)
}

func TestAFullRegisterRefusesNewIDsAndChangesNothing(t *testing.T) {
	r := startRun(t, t.TempDir(), "net").see(1<<40, watch.Up, watch.Synced, watch.Down).see(1, watch.Up, watch.Synced, watch.Down)
	r.write(retirementsOf(firstIDs(register.MaxWritten)...))
	r.save().Unretire(skipplus.Only(1), r.now)
	if count, err := r.Retire(skipplus.WholeLine, r.now); count != 0 || err == nil || len(r.shows(ledger.Dark)) != 2 {
		t.Errorf("retired %d: %v", count, err)
	}
	if count, err := r.Retire(skipplus.Only(1), r.now); count != 1 || err != nil {
		t.Errorf("of those that it has, retired %d: %v", count, err)
	}
}

func TestARegisterKeepsWhichUndoingsAnEntryFollows(t *testing.T) {
	folder, entries := openFolder(t, t.TempDir()), retirementsOf(0, 2, 3)
	entries[1].Follows = wire.Note(strings.Repeat("name", 16))
	whole, _ := register.Table{}.With(slices.Values(entries))
	must(t, folder.Register(RetirementsName, "net").Save(whole))
	r := folder.Register(RetirementsName, "net")
	must(t, r.Refresh())
	if got := slices.Collect(r.Table().All()); !slices.Equal(got, entries) {
		t.Errorf("got %v", got)
	}
}
