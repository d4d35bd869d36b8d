package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// run is one of a gateway, with its record.
type run struct {
	*ledger.Ledger
	t      testing.TB
	folder *Folder
	outage *Record
	// copy stands in for the core's copy of the register.
	copy    register.Table
	now     time.Time
	loadErr error
}

func startRun(t testing.TB, dir, network string) *run {
	r := &run{Ledger: ledger.New(), t: t, folder: openFolder(t, dir), now: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)}
	r.outage = r.folder.Record(network, r.Ledger, r.write)
	r.copy, r.loadErr = r.outage.Load(r.now)
	return r
}

func (r *run) write(entries []register.Entry) register.Table {
	r.copy, _ = r.copy.With(slices.Values(entries))
	return r.copy
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// retire has a gateway come, go and be retired.
func (r *run) retire(id skipplus.ID) *run {
	w := r.Open([]skipplus.Range{skipplus.Only(id)})
	for _, kind := range []watch.Kind{watch.Up, watch.Synced, watch.Down} {
		w.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: id}, Run: 1, Reason: watch.ReasonPower}, r.now)
	}
	w.Close(r.now)
	_, _ = r.Retire(skipplus.Only(id), r.now)
	return r.save()
}

func (r *run) save() *run {
	r.t.Helper()
	_, _ = r.outage.Refresh(r.now) // The record must tell of it.
	must(r.t, r.outage.Save(r.now, false))
	return r
}

func (r *run) stop() {
	must(r.t, r.outage.Save(r.now, true))
	r.crash()
}

func (r *run) crash() { must(r.t, r.folder.Close()) }

func (r *run) expect(lost bool, retired ...skipplus.ID) *run {
	r.t.Helper()
	var got []skipplus.ID
	for d := range r.Deaths(ledger.Retired, 0, nil) {
		got = append(got, d.Event.Gateway.ID)
	}
	if told := !r.Trust(nil, r.now).Lost.IsZero(); told != lost || !slices.Equal(got, retired) {
		r.t.Errorf("retired: %v, loss told of: %t (%v); want %v and %t", got, told, r.loadErr, retired, lost)
	}
	return r
}

func content(t *testing.T, dir, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	return string(text)
}

func put(t *testing.T, dir, name, text string) {
	t.Helper()
	must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}

func TestEachDamagedRecordIsKeptUnderANameOfItsOwn(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"outage.damaged", "outage.damaged.2", "outage.damaged.3"} {
		put(t, dir, outageName, name)
		startRun(t, dir, "net").expect(true).save().crash()
	}
	for _, name := range []string{"outage.damaged", "outage.damaged.2", "outage.damaged.3"} {
		if got := content(t, dir, name); got != name {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

// Not even root can read a folder as a file, or link to it.
func TestARecordThatCanBeNeitherReadNorLinkedIsMovedAside(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, outageName), 0o700))
	put(t, dir, "outage/inside", "precious")
	startRun(t, dir, "net").retire(1).crash()
	startRun(t, dir, "net").expect(true, 1)
	if got := content(t, dir, "outage.damaged/inside"); got != "precious" {
		t.Errorf("got %q", got)
	}
}

func TestAFolderThatIsMountedLateKeepsItsRecordAndIsLocked(t *testing.T) {
	root := t.TempDir()
	dir, card := filepath.Join(root, "data"), filepath.Join(root, "card")
	startRun(t, card, "net").retire(1).crash()
	r := startRun(t, dir, "net").retire(2)
	must(t, errors.Join(os.Rename(dir, filepath.Join(root, "below")), os.Rename(card, dir)))
	r.retire(3).expect(false, 1, 2, 3)
	if _, err := Open(dir); !errors.Is(err, ErrLocked) || !r.folder.Moved() || r.folder.Moved() {
		t.Errorf("the move was not noticed once: %v", err)
	}
	r.crash()
	startRun(t, dir, "net").expect(false, 1, 2, 3)
}

func TestABackupThatIsCopiedBackUndoesNothingThatWasConfirmed(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1).retire(2)
	backup := content(t, dir, outageName)
	r.Unretire(skipplus.Only(1), r.now)
	r.retire(3)
	put(t, dir, outageName, backup)
	r.save().crash()
	startRun(t, dir, "net").expect(false, 2, 3)
}

func TestAFileThatHasNotBeenReadIsNeverWritten(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1)
	r.Unretire(skipplus.Only(1), r.now)
	put(t, dir, outageName, "another")
	if err := r.outage.Save(r.now, false); err == nil || content(t, dir, outageName) != "another" {
		t.Errorf("got %v, and the file holds %q", err, content(t, dir, outageName))
	}
}

func TestAnotherNetworksRecordWaitsUntilTheGatewayReturnsThere(t *testing.T) {
	dir := t.TempDir()
	startRun(t, dir, "bench").retire(1).crash()
	startRun(t, dir, "fleet").expect(false).crash()
	startRun(t, dir, "fleet").expect(false).retire(2).crash()
	startRun(t, dir, "bench").expect(false, 1).save().crash()
	startRun(t, dir, "fleet").expect(false, 2).save().crash()
	startRun(t, dir, "fleet").expect(false, 2)
}

const firstFormat = "fernmoor outage 1 2\ntimes 0 0\ngateway 0000000000000001 retired 1799150400000 1799150300000 true power 10.0.0.2:7470 7 \n"

func TestARecordThatNamesNoNetworkIsOfTheRostersBesideIt(t *testing.T) {
	for network, want := range map[string][]skipplus.ID{"bench": {1}, "fleet": nil} {
		dir := t.TempDir()
		put(t, dir, outageName, firstFormat)
		put(t, dir, rosterName, string(formatRoster("bench", gateway.Roster{})))
		startRun(t, dir, network).expect(false, want...)
	}
}

func TestWhatARollbackDropsIsBackAfterTheNextUpgrade(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1).retire(2)
	before := slices.Collect(r.Deaths(ledger.Retired, 0, nil))
	gaps := r.Trust([]skipplus.Range{skipplus.Only(1)}, r.now).Gaps
	r.crash()

	// Release 0.3.0 keeps the lines, drops the seals, notes a loss, and replaces the file. There gateway 2 is no longer retired.
	older := "fernmoor outage 1 0\n"
	for line := range strings.Lines(content(t, dir, outageName)) {
		if strings.HasPrefix(line, "gateway") || strings.HasPrefix(line, "range") {
			older += strings.Replace(line, "2 retired", "2 dark", 1)
		}
	}
	// That follows release 0.5.0, which had no register, gave the file a second name, and stored its highest rank.
	must(t, os.Rename(filepath.Join(dir, outageName), filepath.Join(dir, outageName+secondInfix+"WORD")))
	must(t, os.Remove(filepath.Join(dir, r.outage.retirements.current)))
	older += fmt.Sprintf("range fffffffffffffffd fffffffffffffffe %d 0\n", r.copy.Get(2).Version/2)
	put(t, dir, outageName, older+"times 1799150400001 0\n")

	for range 2 {
		r = startRun(t, dir, "net").expect(false, 1).save()
		after := slices.Collect(r.Deaths(ledger.Retired, 0, nil))
		if got := r.Trust([]skipplus.Range{skipplus.Only(1)}, r.now).Gaps; len(after) != 1 || after[0].History != before[0].History || !slices.Equal(got, gaps) {
			t.Errorf("got %+v and %v, want %+v and %v", after, got, before[0], gaps)
		}
		r.crash()
	}
}

func TestTheFleetsSizeIsBackAfterARollback(t *testing.T) {
	dir, memory := t.TempDir(), gateway.FleetMemory{Size: 60000, Hours: 3}
	folder := openFolder(t, dir)
	must(t, folder.SaveFleet(memory))
	must(t, os.Rename(filepath.Join(dir, fleetName), filepath.Join(dir, fleetName+secondInfix+"WORD")))
	for counted, want := range map[string]gateway.FleetMemory{"40 0": memory, "70000 0": {Size: 70000}} {
		put(t, dir, fleetName, "fernmoor fleet 1 "+counted+"\n")
		if got, err := folder.LoadFleet(); got != want || err != nil {
			t.Errorf("after 0.3.0 has counted %s: got %v, %v", counted, got, err)
		}
	}
}

func TestARecordThatWasDeletedIsToldOfAndCostsNoRetirement(t *testing.T) {
	dir := t.TempDir()
	startRun(t, dir, "net").retire(1).crash()
	must(t, os.Remove(filepath.Join(dir, outageName)))
	startRun(t, dir, "net").save().crash()
	startRun(t, dir, "net").expect(true, 1)
}

// The file is from a real agent of that release, which showed these dates. The second run opens what the first has written.
func TestTheRecordOfTheLastReleaseOpensWhole(t *testing.T) {
	dir := t.TempDir()
	put(t, dir, outageName, content(t, "testdata", "outage-0d917d4"))
	for range 2 {
		r := startRun(t, dir, "net").expect(false, 0x0102000000000200).save()
		dark, retired := slices.Collect(r.Deaths(ledger.Dark, 0, nil)), slices.Collect(r.Deaths(ledger.Retired, 0, nil))
		gaps := r.Trust([]skipplus.Range{skipplus.WholeLine}, r.now).Gaps
		if len(dark) != 1 || len(gaps) != 2 {
			t.Fatalf("got %+v and %v", dark, gaps)
		}
		got := []int64{dark[0].First.Time.UnixMilli(), retired[0].RetiredAt.UnixMilli(), gaps[1].From.UnixMilli()}
		if want := []int64{1799246689194, 1799246691519, 1799246691093}; !slices.Equal(got, want) || dark[0].First.Reason != watch.ReasonPower {
			t.Errorf("got %v, want %v", got, want)
		}
		r.crash()
	}
}

func TestABackupIsLeftAloneWhileItIsCopiedBack(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	startRun(t, elsewhere, "net").retire(1).retire(2).crash()
	backup, r := content(t, elsewhere, outageName), startRun(t, dir, "net").retire(3)
	copyUpTo := func(length int) {
		put(t, dir, outageName, backup[:length])
		_, _ = r.outage.Refresh(r.now) // The record must tell of it.
		if err := r.outage.Save(r.now, false); err == nil || content(t, dir, outageName) != backup[:length] {
			t.Fatalf("a save after %d bytes gave %v", length, err)
		}
	}
	for length := 0; length < len(backup); length += 50 {
		copyUpTo(length)
		r.now = r.now.Add(9 * time.Second)
	}
	put(t, dir, outageName, backup)
	r.save().expect(false, 1, 2, 3)

	// One that gets no further is damaged, and so is one that a stop cannot wait for.
	copyUpTo(100)
	r.now = r.now.Add(10 * time.Second)
	r.save().expect(true, 1, 2, 3)
	copyUpTo(101)
	must(t, r.outage.Save(r.now, true))
	r.crash()
	startRun(t, dir, "net").expect(true, 1, 2, 3)
	if content(t, dir, "outage.damaged") != backup[:100] || content(t, dir, "outage.damaged.2") != backup[:101] {
		t.Error("the unfinished copies are not kept")
	}
}

// copyFiles writes into the files that exist, in the order of their names, as cp does.
func copyFiles(t *testing.T, from, to string) {
	entries, err := os.ReadDir(from)
	must(t, err)
	for _, entry := range entries {
		put(t, to, entry.Name(), content(t, from, entry.Name()))
	}
}

func TestOfARetirementAndItsUndoingTheLaterStandsInWhicheverFile(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1)
	files := []string{content(t, dir, outageName)}
	for range 2 {
		r.Unretire(skipplus.Only(1), r.now)
		r.save()
		files = append(files, content(t, dir, outageName))
		r.now = r.now.Add(time.Second)
		_, _ = r.Retire(skipplus.Only(1), r.now)
		r.save()
		files = append(files, content(t, dir, outageName))
	}
	for i, first := range files {
		for j, second := range files {
			r.stop()
			dir = t.TempDir()
			put(t, dir, outageName, first)
			r = startRun(t, dir, "net")
			put(t, dir, "copy", second)
			must(t, os.Rename(filepath.Join(dir, "copy"), filepath.Join(dir, outageName)))
			if r.save(); max(i, j)%2 == 0 {
				r.expect(false, 1)
			} else if dark := slices.Collect(r.Deaths(ledger.Dark, 0, nil)); len(dark) != 1 || !dark[0].RetiredAt.IsZero() {
				t.Errorf("file %d and then %d: %+v", i, j, dark)
			}
		}
	}
}
