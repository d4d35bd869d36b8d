package node

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Peers and the roster are saved soon after the first change, which is when a gateway has
// most to lose. Then the pause grows, to spare the flash.
const (
	firstSavePause  = time.Second
	savePauseGrowth = 8
	lastSavePause   = time.Hour
	// After a failure the pause starts again, and grows up to failedSavePause, which spares a full disk and the log.
	failedSavePause = time.Minute
	// maxPutOffs of 1 to 3 s each let a gateway that is always starved save all the same.
	maxPutOffs = 10
	// A roster that has only aged is not worth a save until it is staleRosterAge older, or the node stops.
	staleRosterAge = 24 * time.Hour
)

// hungAfter is how long a write may take before the disk counts as failing. A stop waits twice as long. Tests replace it.
var hungAfter = 10 * time.Second

var errHung = errors.New("the data folder's disk does not answer")

// writeSlots bounds the threads that wait on the disk when many nodes share a process.
var writeSlots = make(chan struct{}, 8)

// starvedSaves lets only one node at a time save on a starved processor. More threads would take most of it from the protocol.
var starvedSaves sync.Mutex

// The bits of the files.
const (
	peersFile uint32 = 1 << iota
	fleetFile
	rosterFile
	runsFile
	outageFile
	linkFile
	keyringFile
	sightingsFile
	lineageFile
)

// disk is a node's data folder.
type disk struct {
	saves, saveErrors atomic.Uint64
	// failing has a bit for each file whose last write failed.
	failing atomic.Uint32
	// busySince is when the write that is under way began, or zero.
	busySince atomic.Int64
	loop      crashLoop
	// fleet is the latest word on the fleet's size.
	fleet atomic.Pointer[gateway.FleetMemory]
	// replaying is held for as long as a reader should need to pass a page of the history on.
	replaying sync.Mutex

	// These are under the node's mutex.
	timer   *time.Timer
	planned bool
	pause   time.Duration
	putOff  int
	// pressing: the planned save has a new size or neighbor, which no other disk may have.
	pressing bool
	// retryPause is zero unless the last planned save failed.
	retryPause  time.Duration
	rateNoticed bool
	keyringDue  bool
	newcomers   newcomers
	sightings   sightings

	// mu is held while writing, so that the node's mutex never is.
	mu      sync.Mutex
	folder  *store.Folder // Nil once closed.
	record  *store.Record
	keyring storedKeyring
	// historyGrown is nil unless a reader may be waiting.
	historyGrown chan struct{}
	// replayedTo ends the last full page that was read.
	replayedTo   store.Cursor
	saved        store.Peers
	savedFleet   gateway.FleetMemory
	savedRoster  gateway.Roster
	savedRate    int
	savedLineage store.Lineage
	// savedInterim: savedRoster is the interim one.
	savedInterim bool
}

// keepsake is what a core leaves for the next run.
type keepsake struct {
	peers   store.Peers
	roster  gateway.Roster
	rate    int
	lineage store.Lineage
	// witnessed is empty but for the last save, since it has saves of its own.
	witnessed register.Witnessed
	// last: the core has said goodbye.
	last bool
	// early: the core has yet to take in what the folder holds, which may be more.
	early bool
	// interim: the folder is in doubt, so its size, roster and lineage stay as they are.
	interim bool
}

// keepsake is called under the node's mutex.
func (n *Node) keepsake() keepsake {
	k := keepsake{peers: n.peers(), roster: n.core.Roster(), rate: n.core.OwnLink().MeasuredRate, last: n.closing || n.rejoin != nil}
	_, lineage, doubt := n.heritage.read()
	if k.lineage, k.early, k.interim = lineage, n.Recalling(), doubt != nil; k.last && !k.interim {
		k.witnessed = n.core.Witnessed()
	}
	return k
}

// peers is called under the node's mutex.
func (n *Node) peers() store.Peers {
	return store.Peers{All: n.core.Remembered(), Heard: n.core.Heard()}
}

// planSave notes, under the node's mutex, that the peers or the roster may have changed.
func (n *Node) planSave() {
	d := n.disk
	if d == nil || d.planned || n.stopped {
		return
	}
	d.planned = true
	d.timer = time.AfterFunc(d.pause+rand.N(d.pause/4), n.saveAsPlanned)
	d.pause = min(d.pause*savePauseGrowth, lastSavePause)
}

// fleetMemory returns the latest word on the fleet's size, for a core that starts.
func (d *disk) fleetMemory() gateway.FleetMemory {
	if d == nil {
		return gateway.FleetMemory{}
	}
	return *d.fleet.Load()
}

// noticeFleet saves a new size soon, however long the peers would wait: it seldom changes, and a restart without it may mislead.
func (n *Node) noticeFleet() {
	d, fleet := n.disk, n.core.Fleet()
	if d == nil || fleet == (gateway.FleetMemory{}) || fleet == d.fleetMemory() {
		return
	}
	d.fleet.Store(new(fleet))
	d.pressing = true
	n.saveSoon()
}

// noticeRate saves a run's first news of the link's rate soon. The rest waits with the peers, as it may never end.
func (n *Node) noticeRate() {
	if d := n.disk; d != nil && !d.rateNoticed {
		d.rateNoticed = true
		n.saveSoon()
	}
	n.planSave()
}

func (n *Node) saveSoon() {
	if n.planSave(); n.disk.planned {
		n.disk.timer.Reset(rand.N(firstSavePause))
	}
}

func (n *Node) saveAsPlanned() {
	paused, putOff, starved := false, false, false
	running := n.turn(func() {
		putOff = n.putOffSave()
		n.disk.planned, paused, starved = putOff, n.paused, n.starved()
	})
	if !running || putOff {
		return
	}
	if starved {
		starvedSaves.Lock()
		defer starvedSaves.Unlock()
	}
	var err error
	if !paused {
		err = n.Save()
	}
	n.turn(func() {
		d := n.disk
		if !paused && err == nil {
			d.retryPause = 0
			return
		}
		d.retryPause = min(max(2*d.retryPause, firstSavePause), failedSavePause)
		n.planSave()
		d.timer.Reset(d.retryPause)
	})
}

// putOffSave leaves a starved processor, or the last of the power, to the protocol for a while, and reports whether it did.
func (n *Node) putOffSave() bool {
	d := n.disk
	if d.putOff++; (d.pressing || !n.starved()) && n.afterGoodbyes == nil || d.putOff > maxPutOffs {
		d.putOff, d.pressing = 0, false
		return false
	}
	d.timer.Reset(firstSavePause + rand.N(2*firstSavePause))
	return true
}

// Save writes the peers and the roster to the data folder now, if they have changed.
func (n *Node) Save() error {
	var k keepsake
	running := n.turn(func() {
		if k = n.keepsake(); n.disk != nil {
			n.disk.newcomers.stored, n.disk.newcomers.due = k.roster, false
		}
	})
	if !running {
		return nil // The stop has saved them.
	}
	defer n.rereadKeyring()
	return n.save(k)
}

func (n *Node) save(k keepsake) error {
	if n.disk == nil {
		return nil
	}
	err := n.disk.save(n.network, k)
	if err != nil && !errors.Is(err, ErrStopping) {
		n.log.Warn("going on without a save", "error", err)
	}
	return err
}

// save tries each file by itself. It never writes an empty list: old peers are a better way back in than none.
func (d *disk) save(network string, k keepsake) error {
	return d.write(func(folder *store.Folder) (failures error) {
		// try reports whether a file was written. One that has failed is due in any case.
		try := func(file uint32, due bool, write func() error) bool {
			if !due && d.failing.Load()&file == 0 {
				return false
			}
			err := d.note(file, write())
			failures = errors.Join(failures, err)
			return err == nil
		}
		if folder.Moved() {
			d.saved, d.savedFleet, d.savedRoster, d.savedRate = store.Peers{}, gateway.FleetMemory{}, gateway.Roster{}, 0
			d.keyring.moved.Store(true)
			d.savedLineage = store.Lineage{}
		}
		try(runsFile, false, d.saveRuns)
		if len(k.peers.All) == 0 || k.early {
			return failures
		}
		saved := false
		if try(peersFile, !k.peers.Equal(d.saved), func() error { return folder.Save(k.peers) }) {
			d.saved, saved = k.peers, true
		}
		if fleet := d.fleetMemory(); try(fleetFile, k.replaces(d.savedFleet, fleet), func() error { return folder.SaveFleet(fleet) }) {
			d.savedFleet, saved = fleet, true
		}
		otherFiles := k.interim != d.savedInterim
		if try(rosterFile, k.outdates(d.savedRoster) || otherFiles, func() error { return k.saveRoster(folder, network) }) {
			d.savedRoster, d.savedInterim, saved = k.roster, k.interim, true
		}
		k.lineage.Sample = store.SampleOf(d.savedRoster)
		if try(lineageFile, !k.lineage.Equal(d.savedLineage) || otherFiles, func() error { return k.saveLineage(folder) }) {
			d.savedLineage = k.lineage
		}
		if try(linkFile, k.rate != d.savedRate, func() error { return folder.SaveRate(k.rate) }) {
			d.savedRate, saved = k.rate, true
		}
		failures = errors.Join(failures, d.saveSightings(k.witnessed))
		if saved {
			d.saves.Add(1)
		}
		return failures
	})
}

// replaces lets no other fleet change the size that a folder in doubt has.
func (k keepsake) replaces(saved, fleet gateway.FleetMemory) bool {
	return fleet != saved && !k.interim
}

func (k keepsake) saveRoster(folder *store.Folder, network string) error {
	if k.interim {
		return folder.SaveInterimRoster(network, k.lineage, k.roster)
	}
	return folder.SaveRoster(network, k.roster)
}

func (k keepsake) saveLineage(folder *store.Folder) error {
	if k.interim {
		return folder.SaveInterimLineage(k.lineage)
	}
	return folder.SaveLineage(k.lineage)
}

// note takes in how the write of a file went, and returns its error.
func (d *disk) note(file uint32, err error) error {
	if err == nil {
		d.failing.And(^file)
		return nil
	}
	d.failing.Or(file)
	d.saveErrors.Add(1)
	return err
}

// outdates reports whether a saved roster is worth replacing. Within a generation, a roster only grows.
func (k keepsake) outdates(saved gateway.Roster) bool {
	r, aged := k.roster, k.roster.Age-saved.Age
	grown := r.Generation != saved.Generation || r.Known.Len() != saved.Known.Len() || r.Renewed.Len() != saved.Renewed.Len()
	return grown || aged >= staleRosterAge || k.last && aged > 0
}

// write gives work its turn at the folder. It fails with [ErrStopping] once that has been closed.
func (d *disk) write(work func(*store.Folder) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.folder == nil {
		return ErrStopping
	}
	d.busySince.Store(int64(Clock()))
	defer d.busySince.Store(0)
	writeSlots <- struct{}{}
	defer func() { <-writeSlots }()
	return work(d.folder)
}

func (d *disk) hung() bool {
	since := time.Duration(d.busySince.Load())
	return since != 0 && Clock()-since > hungAfter
}

// awaitDisk stops waiting for work that takes too long. Nothing can interrupt it, so it goes on.
func awaitDisk(limit time.Duration, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-time.After(limit):
		return errHung
	}
}

// close releases the folder. The node must have stopped.
func (d *disk) close() error {
	if d == nil {
		return nil
	}
	if d.timer != nil {
		d.timer.Stop()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	folder := d.folder
	if folder == nil {
		return nil
	}
	d.loop.stop()
	d.folder = nil
	return folder.Close()
}
