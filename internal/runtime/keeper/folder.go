package keeper

import (
	"errors"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Folder is the half that is used in the disk's turn. With no data folder its saves write nothing.
type Folder struct {
	k *Keeper
	// store is nil once closed, and if the folder was refused.
	store   *store.Folder
	saver   store.Saver
	record  *store.Record
	keyring storedKeyring
	// runs is what the file of that count is to hold.
	runs uint8
}

// saves are those that wait for the disk's turn. A hung disk would otherwise gather them without end.
type saves struct {
	peers, keyring, leaves bool
	sightings              *register.Witnessed
	// last is what the core held before its goodbye.
	last store.Snapshot
	// checked, unless nil, saves what it had checked by then.
	checked func() error
	// leases does so for a host's.
	leases func() error
}

// snapshot is empty until the core has taken in what the folder holds, which may be more.
func (k *Keeper) snapshot() (s store.Snapshot) {
	if k.opening.loading {
		return s
	}
	core, role := k.driver.Core(), k.driver.Role()
	s = store.Snapshot{
		Peers: store.Peers{All: role.Remembered(), Heard: core.Heard()}, Fleet: k.fleet, Roster: core.Roster(),
		Rate: role.OwnLink().MeasuredRate, Lineage: k.heritage.lineage, LeafList: core.LeafList(),
		Last: k.leaving(), Interim: k.heritage.doubt != nil,
	}
	if s.Last && !s.Interim {
		s.Sightings = core.Witnessed()
	}
	return s
}

func (k *Keeper) savePeers() {
	if k.saves.peers {
		return
	}
	k.saves.peers = true
	write := k.driver.Write
	if k.driver.Situation().Starved {
		write = k.driver.WriteAtLeisure
	}
	write(func() {
		k.driver.Hold(func() { k.saves.peers = false })
		k.report(recorder.PeersSaved{Failed: k.Folder.SavePeers() != nil})
	})
}

// SavePeers writes the peers, the roster and the rest of what a gateway rejoins by, as far as they have changed.
func (f *Folder) SavePeers() error {
	var s store.Snapshot
	if !f.k.HasFolder() || !f.k.driver.Turn(func() { s = f.k.snapshot() }) {
		return nil // If it has stopped, the stop has saved them.
	}
	return f.saveSnapshot(s)
}

func (f *Folder) saveSnapshot(s store.Snapshot) error {
	if f.store == nil {
		return ErrStopping
	}
	if f.store.Moved() {
		f.saver.Saved = store.Snapshot{Interim: f.saver.Saved.Interim}
		defer f.rereadKeyring()
	}
	var runsErr error
	if f.k.Health.Failing(store.RunsFile) {
		runsErr = f.saveRuns()
	}
	err := errors.Join(runsErr, f.saver.Save(s))
	if err != nil {
		f.k.log.Warn("going on without a save", "error", err)
	}
	return err
}

func (k *Keeper) saveSightings(latest *register.Witnessed) {
	waiting := k.saves.sightings != nil
	k.saves.sightings = latest
	if waiting {
		return
	}
	k.driver.Write(func() {
		var w *register.Witnessed
		k.driver.Hold(func() { w, k.saves.sightings = k.saves.sightings, nil })
		if k.Folder.store == nil || k.Folder.saver.SaveSightings(*w) != nil {
			k.report(recorder.SightingsFailed{})
		}
	})
}

// SaveInLastGasp follows the goodbye when the power is failing. Files are replaced whole, so it may go at any point.
func (f *Folder) SaveInLastGasp() {
	f.ClearRuns()
	_ = f.saveRecordNow(true, nil) // It is logged.
	_ = f.SavePeers()              // It is logged, and costs only time at the next start.
}

// SaveLast leaves nothing for later.
func (f *Folder) SaveLast() {
	var last saves
	f.k.driver.Hold(func() { last = f.k.saves })
	_ = f.saveRecordNow(true, nil) // It is logged.
	f.ClearRuns()
	_ = f.saveSnapshot(last.last) // It is logged, and costs only time at the next start.
	if last.keyring {
		_ = f.saveKeyring() // The fleet has them too.
	}
	if last.leases != nil {
		_ = last.leases() // Those that were saved before lapse sooner.
	}
	if last.checked != nil {
		_ = last.checked() // It is logged.
	}
}

// Close releases the folder.
func (f *Folder) Close() error {
	open := f.store
	if open == nil {
		return nil
	}
	f.store = nil
	return open.Close()
}
