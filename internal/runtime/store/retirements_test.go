package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// changeAfterBackup leaves 2 and 3 retired, and a backup with 1 and 2.
func changeAfterBackup(t *testing.T) (r *run, dir, backup string) {
	dir, backup = t.TempDir(), t.TempDir()
	r = startRun(t, dir, "net").retire(1).retire(2)
	copyFiles(t, dir, backup)
	r.Unretire(skipplus.Only(1), r.now)
	return r.retire(3), dir, backup
}

func TestACrashJustAfterARestoreLosesNoLaterRetirement(t *testing.T) {
	for name, restore := range map[string]func(r *run, dir, backup string) *run{
		"copied over": func(r *run, dir, backup string) *run {
			copyFiles(t, backup, dir)
			return r
		},
		"moved in": func(r *run, dir, backup string) *run {
			must(t, os.Rename(filepath.Join(backup, outageName), filepath.Join(dir, outageName)))
			return r
		},
		"in a later run": func(r *run, dir, backup string) *run {
			r.stop()
			r = startRun(t, dir, "net")
			copyFiles(t, backup, dir)
			return r
		},
		"into an emptied folder, and merged but not saved": func(r *run, dir, backup string) *run {
			must(t, os.RemoveAll(dir))
			must(t, os.Rename(backup, dir))
			_, err := r.outage.Refresh(r.now)
			must(t, err)
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, dir, backup := changeAfterBackup(t)
			restore(r, dir, backup).crash()
			startRun(t, dir, "net").expect(false, 2, 3).crash()
			startRun(t, dir, "net").expect(false, 2, 3).save().stop()
			if left, _ := filepath.Glob(filepath.Join(dir, RetirementsName+"*")); len(left) != 1 {
				t.Errorf("a clean stop has left %v", left)
			}
			startRun(t, dir, "net").expect(false, 2, 3)
		})
	}
}

func TestTheSecondCopyRetiresNobodyWhoHasRunSince(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1).retire(2)
	// By a clock that has been set back, the second death comes before the retirement.
	r.now = r.now.Add(-time.Hour)
	w := r.Open([]skipplus.Range{skipplus.Only(1)})
	for _, kind := range []watch.Kind{watch.Up, watch.Down} {
		w.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: 1}, Run: 2}, r.now)
	}
	r.save().crash()
	startRun(t, dir, "net").expect(false, 2)
}

func TestAnUndoingOutlastsAStayWithTheLastRelease(t *testing.T) {
	dir := t.TempDir()
	r := startRun(t, dir, "net").retire(1)
	backup := content(t, dir, outageName)
	r.Unretire(skipplus.Only(1), r.now)
	r.save().stop()

	// Release 0.4.0 replaces the file with one that names no network, and has only that the gateway is dark.
	older := ledger.New()
	const dark = "fernmoor outage 1 1\ngateway 0000000000000001 dark 1799150400000 1799150400000 true power  1 \n"
	must(t, older.Load(ledger.Source{Content: strings.NewReader(dark)}, r.now))
	older.Rewrite()
	must(t, older.Save(r.now, true, func(_ bool, write func(ledger.File) error) error {
		return files.Machine.Replace(filepath.Join(dir, outageName), func(file files.File) error { return write(file) })
	}))

	startRun(t, dir, "net").stop()
	r = startRun(t, dir, "net")
	put(t, dir, outageName, backup)
	r.save().expect(false)
}

// see has a watch tell of a gateway's second run, a minute later.
func (r *run) see(id skipplus.ID, kinds ...watch.Kind) *run {
	r.now = r.now.Add(time.Minute)
	w := r.Open([]skipplus.Range{skipplus.Only(id)})
	for _, kind := range kinds {
		w.Note(watch.Event{Kind: kind, Gateway: wire.Pointer{ID: id}, Run: 2}, r.now)
	}
	w.Close(r.now)
	return r.save()
}

// restartLater follows a stop or a crash.
func (r *run) restartLater(dir string) *run {
	next := startRun(r.t, dir, "net")
	next.now = r.now.Add(time.Minute)
	return next
}

func TestAnUndoingOutlastsARestoreOfTheLastReleasesBackupAndACrash(t *testing.T) {
	dir := t.TempDir()
	// Release 0.4.0 names no network, and has watched on after the retirements.
	r := &run{Ledger: ledger.New(), t: t, folder: openFolder(t, dir), now: time.Date(2027, 1, 5, 11, 0, 0, 0, time.UTC)}
	r.outage = r.folder.Record("net", r.Ledger, r.write)
	r.SetNetwork(0)
	r.retire(1).retire(2).see(3, watch.Up, watch.Synced).stop()
	backup := content(t, dir, outageName)

	r = startRun(t, dir, "net")
	r.Unretire(skipplus.Only(1), r.now)
	r.save()
	put(t, dir, outageName, backup)
	r.crash()
	startRun(t, dir, "net").expect(false, 2).save().stop()
	startRun(t, dir, "net").expect(false, 2)
}

func TestAReturnOutlastsARestoreAndACrash(t *testing.T) {
	for name, c := range map[string]struct {
		since   func(r *run, dir string) *run
		retired []skipplus.ID
	}{
		"it runs":       {func(r *run, _ string) *run { return r }, []skipplus.ID{2}},
		"it died again": {func(r *run, _ string) *run { return r.see(1, watch.Up, watch.Synced, watch.Down) }, []skipplus.ID{2}},
		"it died in a later run": {func(r *run, dir string) *run {
			r.stop()
			return r.restartLater(dir).see(1, watch.Up, watch.Synced, watch.Down)
		}, []skipplus.ID{2}},
		"it was retired again": {func(r *run, _ string) *run {
			_, _ = r.see(1, watch.Up, watch.Synced, watch.Down).Retire(skipplus.Only(1), r.now)
			return r.save()
		}, []skipplus.ID{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, backup := t.TempDir(), t.TempDir()
			r := startRun(t, dir, "net").retire(1).retire(2)
			copyFiles(t, dir, backup)
			r = c.since(r.see(1, watch.Up, watch.Synced), dir)
			for range 2 {
				copyFiles(t, backup, dir)
				r.crash()
				r = r.restartLater(dir).expect(false, c.retired...).save()
			}
		})
	}
}

func TestAReturnThatOnlyAMergeShowsOutlastsARestoreAndACrash(t *testing.T) {
	dir, card := t.TempDir(), t.TempDir()
	startRun(t, card, "net").retire(1).stop()
	r := startRun(t, dir, "net").see(1, watch.Up, watch.Synced)
	copyFiles(t, card, dir)
	r.save().expect(false)
	copyFiles(t, card, dir)
	r.crash()
	r.restartLater(dir).expect(false)
}

func TestTheSecondCopyMakesUpForARestoreThatAPowerCutHasLeftUnreadable(t *testing.T) {
	for name, spoil := range map[string]func(whole string) string{
		"empty":  func(string) string { return "" },
		"zeroed": func(whole string) string { return strings.Repeat("\x00", len(whole)) },
		"cut":    func(whole string) string { return whole[:40] },
	} {
		t.Run(name, func(t *testing.T) {
			r, dir, _ := changeAfterBackup(t)
			put(t, dir, outageName, spoil(content(t, dir, outageName)))
			r.crash()
			c := &clockedRun{dir: dir}
			c.start(t, r.now.Add(time.Minute))
			c.expect(true, 2, 3).save().stop()
			r.restartLater(dir).expect(true, 2, 3)
		})
	}
}
