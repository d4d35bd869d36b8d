package keeper

import (
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// A host saves its long leases, and the list that has spread, every leasesEvery if they have changed.
// Each lease adds leaseTakes to that, which spares the disk.
const leasesEvery, leaseTakes = 5 * time.Second, 20 * time.Millisecond

func (k *Keeper) leaseClock() store.LeaseClock {
	return store.LeaseClock{MachineClock: k.config.Clock, WallOrigin: time.Duration(k.driver.TimeOfDay().UnixNano()) - k.driver.Clock()}
}

func (f *Folder) recallLeases(saved *gateway.HostSaved) {
	saved.Leases, saved.Spread = f.store.LoadLeases(f.k.leaseClock()), f.store.LoadSpread()
}

// keepLeases has a host do so for as long as it runs. Its folder has what is stored.
func (k *Keeper) keepLeases(stored gateway.HostSaved) {
	if _, _, hosts := k.driver.Core().Hosting(); !hosts || !k.HasFolder() {
		return
	}
	k.after(leasesEvery+time.Duration(len(stored.Leases))*leaseTakes, func() {
		_, saved, _ := k.driver.Core().Hosting()
		save := k.leasesToSave(saved, stored)
		if save == nil {
			k.keepLeases(stored)
			return
		}
		k.write(save, func(err error) {
			if err != nil {
				k.log.Warn("cannot save the leases of this host's leaves", "error", err)
				k.after(recorder.FailedSavePause, func() { k.keepLeases(stored) })
				return
			}
			k.keepLeases(saved)
		})
	})
}

// lastLeasesToSave is for a clean stop. It returns nil if there is nothing to do.
func (k *Keeper) lastLeasesToSave() func() error {
	_, saved, hosts := k.driver.Core().Hosting()
	if !hosts || !k.HasFolder() || k.opening.loading {
		return nil
	}
	return func() error { return k.Folder.saveLeases(saved, k.leaseClock(), true, !saved.Spread.Empty()) }
}

// leasesToSave returns a job for the disk's turn, or nil if nothing has changed.
func (k *Keeper) leasesToSave(saved, stored gateway.HostSaved) func() error {
	leases, spread := !slices.Equal(saved.Leases, stored.Leases), saved.Spread.Sum() != stored.Spread.Sum()
	if !leases && !spread {
		return nil
	}
	return func() error { return k.Folder.saveLeases(saved, k.leaseClock(), leases, spread) }
}

func (f *Folder) saveLeases(saved gateway.HostSaved, clock store.LeaseClock, leases, spread bool) (err error) {
	if f.store == nil {
		return ErrStopping
	}
	if leases {
		err = f.store.SaveLeases(saved.Leases, clock)
	}
	if spread {
		err = errors.Join(err, f.store.SaveSpread(saved.Spread))
	}
	return err
}
