package node

import (
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	// loopingRuns is how many short runs in a row, none stopped cleanly, make a crash loop.
	loopingRuns = 3
	// runsSyncPause keeps the wait for the disk out of the start.
	runsSyncPause = 2 * time.Second
)

// steadyRun is the length from which a run is not short. Tests replace it.
var steadyRun = 5 * time.Minute

// crashLoop finds out whether the gateway keeps dying. Each start adds one to a count in the
// data folder, and a clean stop or a steady run clears it. No time of day is involved,
// because that may be wrong at boot.
type crashLoop struct {
	looping       atomic.Bool
	sync, outlast *time.Timer
	// runs is what the file is to hold.
	runs uint8
}

func (d *disk) countRun() (err error) {
	short := d.folder.LoadRuns()
	d.loop.looping.Store(short >= loopingRuns)
	// Counting no further spares the flash of a gateway that loops for days.
	if short < loopingRuns {
		d.loop.runs = short + 1
		err = d.health.Note(store.RunsFile, d.saveRuns())
	}
	d.loop.sync = time.AfterFunc(runsSyncPause, func() { _ = d.write((*store.Folder).SyncRuns) })
	d.loop.outlast = time.AfterFunc(steadyRun, d.clearRuns)
	return err
}

func (d *disk) saveRuns() error { return d.folder.SaveRuns(d.loop.runs) }

func (d *disk) clearRuns() {
	if d == nil {
		return
	}
	_ = d.write(func(folder *store.Folder) error {
		d.loop.runs = 0
		return folder.ClearRuns()
	})
	d.loop.looping.Store(false)
}

func (c *crashLoop) stop() {
	c.sync.Stop()
	c.outlast.Stop()
}
