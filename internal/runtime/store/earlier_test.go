package store

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A real agent of release 0.5.0 left testdata/006bf82 at a crash. It had been on a bench, and had retired two gateways and undone that for one.
// The file shown.json has its last lists, and backup its record from before the undoing.

type shownDeath struct {
	Gateway struct{ ID skipplus.ID }
	ledger.History
}

func (r *run) shows(state ledger.State) (deaths []shownDeath) {
	for d := range r.Deaths(state, 0, nil) {
		deaths = append(deaths, shownDeath{struct{ ID skipplus.ID }{d.Event.Gateway.ID}, d.History})
	}
	return deaths
}

func TestAllFilesOfTheReleaseWithRanksOpenWhole(t *testing.T) {
	var shown struct {
		Outage struct {
			Dark []shownDeath
			Gaps []ledger.Gap
		}
		Retired struct{ Retired []shownDeath }
	}
	must(t, json.Unmarshal([]byte(content(t, "testdata/006bf82", "shown.json")), &shown))
	backup := content(t, "testdata/006bf82", "backup")
	// With the backup in the record's place, only the second copy has the undoing.
	for _, restored := range []bool{false, true} {
		dir := t.TempDir()
		if copyFiles(t, "testdata/006bf82/data", dir); restored {
			put(t, dir, outageName, backup)
		}
		for step := range 3 {
			r := startRun(t, dir, "fernmoor").expect(false, shown.Retired.Retired[0].Gateway.ID)
			dark, known := r.shows(ledger.Dark), len(shown.Outage.Dark)
			const benchIDs = 2
			if len(dark) != known+benchIDs || !reflect.DeepEqual(dark[:known], shown.Outage.Dark) || !reflect.DeepEqual(r.shows(ledger.Retired), shown.Retired.Retired) {
				t.Errorf("restored %t, start %d: dark are\n%+v\nand were\n%+v", restored, step, dark, shown.Outage.Dark)
			}
			if gaps := r.Trust(everyID, r.now).Gaps; !slices.Equal(gaps, shown.Outage.Gaps) {
				t.Errorf("restored %t, start %d: the gaps are %v, and were %v", restored, step, gaps, shown.Outage.Gaps)
			}
			if r.save().stop(); step == 1 {
				put(t, dir, outageName, backup)
				copyFiles(t, "testdata/006bf82/data", dir)
			}
		}
		if left, _ := filepath.Glob(filepath.Join(dir, outageName+".*")); len(left) != 1 || filepath.Base(left[0]) != begunOutageName {
			t.Errorf("left behind: %v", left)
		}
	}
}

func TestAnOldRetirementFromElsewhereHidesNoGatewayThatHasRunSince(t *testing.T) {
	const stored = "fernmoor outage 1 1\ngateway 0000000000000001 retired 1799140000000 1799140000000 true power  %d \n"
	for name, c := range map[string]struct {
		run     int
		ago     time.Duration
		retired []skipplus.ID
	}{
		"another run, later":        {1, time.Hour, nil},
		"another run, earlier":      {1, -time.Hour, []skipplus.ID{1}},
		"that run, by a fast clock": {2, time.Hour, []skipplus.ID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			put(t, dir, outageName, fmt.Sprintf(stored, c.run))
			e := startRun(t, dir, "net").save().copy.Get(1)
			e = register.Inherited(1, e.Version, noon.Add(-c.ago).UnixMilli(), uint32(c.run))

			center := startRun(t, t.TempDir(), "net").see(1, watch.Up, watch.Synced, watch.Down)
			center.write([]register.Entry{e})
			if center.save().expect(false, c.retired...); register.IsRetired(center.copy.Get(1).Version) != (c.retired != nil) {
				t.Errorf("the fleet has %+v", center.copy.Get(1))
			}
		})
	}
}

func TestAStartInAnotherNetworkLosesNoneOfThoseFiles(t *testing.T) {
	dir := t.TempDir()
	copyFiles(t, "testdata/006bf82/data", dir)
	before := startRun(t, dir, "another").expect(false).save()
	before.stop()
	r := startRun(t, dir, "fernmoor")
	if len(r.shows(ledger.Retired)) != 1 || len(r.shows(ledger.Dark)) != 6 {
		entries, _ := os.ReadDir(dir)
		t.Errorf("got %+v from %v", r.shows(ledger.Dark), entries)
	}
}

func TestWhatAnotherCenterDecidedUnderTheEarlierReleaseYieldsToWhatIsDecidedNow(t *testing.T) {
	dir := t.TempDir()
	copyFiles(t, "testdata/006bf82/data", dir)
	late := startRun(t, dir, "fernmoor").save()
	undone := late.shows(ledger.Dark)[0].Gateway.ID
	if late.copy.Get(undone).Version == 0 {
		t.Fatal("the undoing is not in the register")
	}
	first := startRun(t, t.TempDir(), "fernmoor").retire(undone)
	first.write(slices.Collect(late.copy.All()))
	first.save().expect(false, late.shows(ledger.Retired)[0].Gateway.ID, undone)
}

func TestCopyingTheFileOfACleanStopMakesNoUndoingLater(t *testing.T) {
	var dates []int64
	now := noon.AddDate(1, 0, 0)
	for _, modified := range []time.Time{noon.AddDate(-1, 0, 0), now} {
		dir := t.TempDir()
		put(t, dir, outageName, content(t, "testdata/006bf82/data", outageName))
		must(t, os.Chtimes(filepath.Join(dir, outageName), time.Time{}, modified))
		l := ledger.New()
		l.Chronicle(everyID)
		must(t, openFolder(t, dir).Outage("fernmoor", l).Load(now))
		for _, e := range l.Decisions() {
			if !register.IsRetired(e.Version) {
				dates = append(dates, register.DateOf(e))
			}
		}
	}
	if len(dates) != 2 || dates[0] != dates[1] {
		t.Errorf("it has the dates %v", dates)
	}
}

// An agent of release 0.5.0 that hears nobody notes no time, so only the file's own says until when it may have undone a retirement.
func TestAnUndoingAtAnIsolatedCenterIsDatedByItsFileUnlessThatWasCopied(t *testing.T) {
	const undone = 0x0103000000000600
	noted := time.UnixMilli(1799416491227)
	written := noted.Add(time.Hour)
	for begun, wantLate := range map[time.Time]bool{noted.Add(-time.Minute): true, written: false} {
		dir := t.TempDir()
		copyFiles(t, "testdata/006bf82/data", dir)
		must(t, os.Chtimes(filepath.Join(dir, outageName), written, written))
		must(t, os.Chtimes(filepath.Join(dir, begunOutageName), begun, begun))
		l := ledger.New()
		l.Chronicle(everyID)
		must(t, openFolder(t, dir).Outage("fernmoor", l).Load(written.Add(time.Minute)))
		table, _ := register.Table{}.With(slices.Values(l.Decisions()))
		if date := register.DateOf(table.Get(undone)); date < noted.UnixMilli() || date >= written.UnixMilli() != wantLate {
			t.Errorf("in a folder that began at %v, it is dated %v", begun, time.UnixMilli(date))
		}
	}
}
