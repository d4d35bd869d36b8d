package node

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Saves that the recorder does not plan have the same pauses.
const firstSavePause, failedSavePause = recorder.FirstSavePause, recorder.FailedSavePause

// hungAfter is how long a write may take before the disk counts as failing. A stop waits twice as long. Tests replace it.
var hungAfter = 10 * time.Second

var errHung = errors.New("the data folder's disk does not answer")

// writeSlots bounds the threads that wait on the disk when many nodes share a process.
var writeSlots = make(chan struct{}, 8)

// starvedSaves lets only one node at a time save on a starved processor. More threads would take most of it from the protocol.
var starvedSaves sync.Mutex

// disk is a node's data folder.
type disk struct {
	health store.Health
	// busySince is when the write that is under way began, or zero.
	busySince atomic.Int64
	loop      crashLoop
	// fleet is the latest word on the fleet's size.
	fleet atomic.Pointer[gateway.FleetMemory]
	// replaying is held for as long as a reader should need to pass a page of the history on.
	replaying sync.Mutex
	// keyringDue is under the node's mutex.
	keyringDue bool

	// mu is held while writing, so that the node's mutex never is.
	mu      sync.Mutex
	folder  *store.Folder // Nil once closed.
	saver   store.Saver
	record  *store.Record
	keyring storedKeyring
	// historyGrown is nil unless a reader may be waiting.
	historyGrown chan struct{}
	// replayedTo ends the last full page that was read.
	replayedTo store.Cursor
}

// snapshot is called under the node's mutex. It is empty until the core has taken in what the folder holds, which may be more.
func (n *Node) snapshot() (s store.Snapshot) {
	if n.Recalling() {
		return s
	}
	_, lineage, doubt := n.heritage.read()
	s = store.Snapshot{
		Peers: n.peers(), Roster: n.core.Roster(), Rate: n.role.OwnLink().MeasuredRate, Lineage: lineage,
		Last: n.closing || n.rejoin != nil, Interim: doubt != nil, LeafList: n.core.LeafList(),
	}
	if s.Last && !s.Interim {
		s.Sightings = n.core.Witnessed()
	}
	return s
}

// peers is called under the node's mutex.
func (n *Node) peers() store.Peers {
	return store.Peers{All: n.role.Remembered(), Heard: n.core.Heard()}
}

// fleetMemory returns the latest word on the fleet's size, for a core that starts.
func (d *disk) fleetMemory() gateway.FleetMemory {
	if d == nil {
		return gateway.FleetMemory{}
	}
	return *d.fleet.Load()
}

func (n *Node) noticeFleet() {
	d, fleet := n.disk, n.core.Fleet()
	if d == nil || fleet == (gateway.FleetMemory{}) || fleet == d.fleetMemory() {
		return
	}
	d.fleet.Store(new(fleet))
	n.record(recorder.Resized{})
}

func (n *Node) savePeers(starved bool) {
	if starved {
		starvedSaves.Lock()
		defer starvedSaves.Unlock()
	}
	n.report(recorder.PeersSaved{Failed: n.Save() != nil})
}

func (n *Node) saveSightings(w register.Witnessed) {
	if n.disk.write(func(*store.Folder) error { return n.disk.saver.SaveSightings(w) }) != nil {
		n.report(recorder.SightingsFailed{})
	}
}

// Save writes the peers and the roster to the data folder now, if they have changed.
func (n *Node) Save() error {
	var s store.Snapshot
	if !n.turn(func() { s = n.snapshot() }) {
		return nil // The stop has saved them.
	}
	defer n.rereadKeyring()
	return n.save(s)
}

func (n *Node) save(s store.Snapshot) error {
	d := n.disk
	if d == nil {
		return nil
	}
	err := d.write(func(folder *store.Folder) (runsErr error) {
		if folder.Moved() {
			d.saver.Saved = store.Snapshot{Interim: d.saver.Saved.Interim}
			d.keyring.moved.Store(true)
		}
		if d.health.Failing(store.RunsFile) {
			runsErr = d.health.Note(store.RunsFile, d.saveRuns())
		}
		s.Fleet = d.fleetMemory()
		return errors.Join(runsErr, d.saver.Save(s))
	})
	if err != nil && !errors.Is(err, ErrStopping) {
		n.log.Warn("going on without a save", "error", err)
	}
	return err
}

// write gives work its turn at the folder. It fails with [ErrStopping] once that has been closed.
func (d *disk) write(work func(*store.Folder) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.folder == nil {
		return ErrStopping
	}
	d.busySince.Store(int64(clock.Now()))
	defer d.busySince.Store(0)
	writeSlots <- struct{}{}
	defer func() { <-writeSlots }()
	return work(d.folder)
}

func (d *disk) hung() bool {
	since := time.Duration(d.busySince.Load())
	return since != 0 && clock.Now()-since > hungAfter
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

func machineClock() store.MachineClock {
	return store.MachineClock{Boot: clock.Epoch(), Origin: clock.SteadyAt(0).Sub(time.UnixMilli(0))}
}
