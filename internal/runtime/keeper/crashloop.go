package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Each start adds one to a count in the data folder, and a clean stop or a steady run clears it.
// No time of day is involved, because that may be wrong at boot.

const (
	// SteadyRun is the length from which a run is not short.
	SteadyRun = 5 * time.Minute
	// loopingRuns is how many short runs in a row, none stopped cleanly, make a crash loop.
	loopingRuns = 3
	// runsSyncPause keeps the wait for the disk out of the start.
	runsSyncPause = 2 * time.Second
)

// Looping reports whether the gateway keeps dying, and this run is still young.
func (k *Keeper) Looping() bool { return k.looping }

func (f *Folder) countRun() error {
	k, short := f.k, f.store.LoadRuns()
	k.driver.Hold(func() {
		k.looping = short >= loopingRuns
		k.after(runsSyncPause, func() { k.driver.Write(f.syncRuns) })
		k.after(k.config.SteadyRun, func() { k.driver.Write(f.ClearRuns) })
	})
	// Counting no further spares the flash of a gateway that loops for days.
	if short >= loopingRuns {
		return nil
	}
	f.runs = short + 1
	return f.saveRuns()
}

func (f *Folder) saveRuns() error { return f.k.Health.Note(store.RunsFile, f.store.SaveRuns(f.runs)) }

func (f *Folder) syncRuns() {
	if f.store != nil {
		_ = f.store.SyncRuns() // At worst this run is not counted.
	}
}

// ClearRuns says that this run has been no crash.
func (f *Folder) ClearRuns() {
	if f.store != nil {
		f.runs = 0
		_ = f.store.ClearRuns() // At worst it is counted as one.
	}
	f.k.driver.Hold(func() { f.k.looping = false })
}
