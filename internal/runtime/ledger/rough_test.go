package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// This file adds to the play of world_test.go: cuts, clocks that stand still, ids that the roster learns late, and files that fail or are swapped.

// lateID came and went where no watch could see it.
const lateID skipplus.ID = 2<<32 | 9

type roughness struct {
	rough bool
	// hidden has the times in which each gateway was beyond a cut.
	hidden map[skipplus.ID]life
	// marked: the watcher knows that it is cut off. steadfast are kept as they are, and mortal may only die.
	marked            bool
	steadfast, mortal skipplus.ID
	lateInRoster      bool
	backup            memoryFile
	// unconfirmed are what the ledger held at saves that left part of it in the file.
	unconfirmed [][]Death
}

func (w *world) roughStep() error {
	switch w.random.IntN(100) {
	case 0:
		w.cut(true)
	case 1:
		w.cut(false)
	case 2:
		w.standStill()
	case 3:
		w.lateInRoster = true
	case 4:
		if w.savedRight {
			w.backup = slices.Clone(w.file)
		}
	case 5:
		return w.restoreBackup()
	case 6:
		return w.mountLate()
	case 7:
		_, _ = w.ledger.Retire(all, w.steady())
		return w.restartAndRecall()
	}
	return w.step()
}

func (w *world) reaches(id skipplus.ID) bool {
	cuts := w.hidden[id]
	return len(cuts) == 0 || !cuts[len(cuts)-1].to.IsZero() && !w.now.Before(cuts[len(cuts)-1].to)
}

// cut hides the second feeder, or on the large side two of its gateways, of which one runs on. Without that one nothing could show the cut.
func (w *world) cut(small bool) {
	beyond, p := fleetIDs[3:], w.watches[all]
	if p == nil || !p.synced || w.skew != 0 {
		return
	}
	if !small {
		if beyond = fleetIDs[4:]; !w.lives[beyond[0]].running() || !w.lives[beyond[1]].running() {
			return
		}
		w.steadfast, w.mortal = beyond[0], beyond[1]
	}
	for _, id := range beyond {
		w.hidden[id] = append(w.hidden[id], outage{from: w.now})
		w.lose(id, watch.ReasonSilent)
	}
	if w.marked = small; small {
		w.goStale()
	}
	for left := 5 + w.random.IntN(100); left > 0 || !p.synced; left-- {
		w.run(true)
	}
	for _, id := range beyond {
		// Some are found again only a while after the heal.
		cut := &w.hidden[id][len(w.hidden[id])-1]
		if cut.to = w.now; id != w.steadfast {
			cut.to = w.now.Add(time.Duration(w.random.IntN(25)) * time.Second)
		}
	}
	if w.marked = false; small {
		w.goStale()
	}
	w.run(true)
	for !p.synced || slices.ContainsFunc(beyond, func(id skipplus.ID) bool { return !w.reaches(id) }) {
		w.run(true)
	}
	w.steadfast, w.mortal = 0, 0
}

// standStill pauses a virtual machine with its clocks. The time of day is set right a little later, and no watch notices anything.
func (w *world) standStill() {
	if w.skew != 0 {
		return
	}
	seconds := 5 + w.random.IntN(200)
	w.pass(seconds)
	w.skew, w.savedRight = -time.Duration(seconds)*time.Second, false
	w.bootedAt = w.bootedAt.Add(-w.skew)
	for range w.random.IntN(10) {
		w.run(true)
	}
	w.skew = 0
	w.steady()
	w.run(true)
}

// failingFile takes only so many bytes, and may not be cut back either.
type failingFile struct {
	*memoryFile
	room  int
	stuck bool
}

var errFull = errors.New("the disk is full")

func (f *failingFile) WriteAt(text []byte, at int64) (int, error) {
	taken := min(len(text), f.room)
	if at == 0 && len(*f.memoryFile) > 0 {
		taken = len(text) // The first line needs no new room.
	}
	f.room = max(0, f.room-taken)
	_, _ = f.memoryFile.WriteAt(text[:taken], at)
	if taken < len(text) {
		return taken, errFull
	}
	return taken, nil
}

func (f *failingFile) Truncate(size int64) error {
	if f.stuck {
		return errFull
	}
	return f.memoryFile.Truncate(size)
}

// failingDisk stops a write at any byte.
func (w *world) failingDisk(whole bool, write func(File) error) error {
	file := failingFile{&w.file, w.random.IntN(400), w.oneIn(2)}
	if whole {
		file.memoryFile = new(memoryFile)
	}
	err := write(&file)
	if err == nil {
		w.file = *file.memoryFile
	} else if !whole && file.stuck {
		w.unconfirmed = append(w.unconfirmed, w.deaths())
	}
	return err
}

// swap puts another file in the place of the running watcher's.
func (w *world) swap(file memoryFile) error {
	w.file = slices.Clone(file)
	_ = w.ledger.Load(Source{Content: bytes.NewReader(w.file)}, w.steady()) // The picture must tell of it.
	w.ledger.Rewrite()
	err := w.ledger.Save(w.steady(), false, w.file.open)
	w.confirm()
	return err
}

// keepsRetired checks that who was retired still is, unless it has run since.
func (w *world) keepsRetired(before []Death, since time.Time) error {
	now := slices.Collect(w.ledger.Deaths(Retired, 0, nil))
	for _, was := range before {
		id := was.Event.Gateway.ID
		l := w.lives[id]
		if !was.RetiredAt.IsZero() && !l.running() && l[len(l)-1].from.Before(cmp.Or(was.After, was.Time).Add(time.Second)) && l[len(l)-1].from.Before(since) &&
			l[len(l)-1].from.Before(was.RetiredAt) &&
			!slices.ContainsFunc(now, func(d Death) bool { return d.Event.Gateway.ID == id }) {
			return fmt.Errorf("a swap of files has undone a retirement: %+v", was)
		}
	}
	return nil
}

func (w *world) restoreBackup() error {
	if w.backup == nil || w.skew != 0 {
		return nil
	}
	before := w.deaths()
	return cmp.Or(w.swap(w.backup), w.keepsRetired(before, w.now))
}

// crashingStep also has the watcher crash before it has noticed a restore.
func (w *world) crashingStep() error {
	if !w.oneIn(30) {
		return w.roughStep()
	}
	if w.backup == nil || w.skew != 0 || !w.savedRight {
		return nil
	}
	if err := w.ledger.Save(w.steady(), false, w.file.open); err != nil {
		return err
	}
	w.confirm()
	before, since := w.saved, w.now
	w.pass(1 + w.random.IntN(100))
	w.file, w.ledger, w.watches = slices.Clone(w.backup), New(), map[skipplus.Range]*playedWatch{}
	w.load()
	err := w.ledger.Save(w.steady(), false, w.file.open)
	w.confirm()
	return cmp.Or(err, w.keepsRetired(before, since))
}

// mountLate starts the watcher on an empty folder, or on a file that it cannot read, and brings the right one a while later.
func (w *world) mountLate() error {
	if w.save(true); !w.savedRight || w.skew != 0 || len(w.unconfirmed) > 0 || len(w.file) == 0 {
		return nil
	}
	card, before, since := w.file, w.saved, w.now
	w.pass(1 + w.random.IntN(100))
	w.file, w.ledger, w.watches = nil, New(), map[skipplus.Range]*playedWatch{}
	if w.oneIn(4) {
		_ = w.ledger.Load(Source{Content: bytes.NewReader(nil)}, w.steady()) // The picture must tell of it.
	}
	if !w.oneIn(4) {
		w.toggle(all)
	}
	for range w.random.IntN(60) {
		w.run(true)
	}
	return cmp.Or(w.swap(card), w.keepsRetired(before, since))
}
