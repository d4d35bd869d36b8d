package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// hostingEvery is how often a host saves what it has learned of its leaves, if that has changed.
const hostingEvery = 2 * time.Second

// keepHosting has a host do so for as long as it runs. Its folder has what is stored.
func (k *Keeper) keepHosting(stored gateway.HostSaved) {
	if _, _, hosts := k.driver.Core().Hosting(); !hosts || !k.HasFolder() {
		return
	}
	k.after(hostingEvery, func() {
		_, saved, _ := k.driver.Core().Hosting()
		if saved.Equal(stored) && !k.Health.Failing(store.HostingFile) {
			k.keepHosting(stored)
			return
		}
		k.write(func() error { return k.Folder.saveHosting(saved) }, func(err error) {
			if err != nil {
				k.log.Warn("cannot save what this host knows of its leaves", "error", err)
				k.after(recorder.FailedSavePause, func() { k.keepHosting(stored) })
				return
			}
			k.keepHosting(saved)
		})
	})
}

func (f *Folder) saveHosting(saved gateway.HostSaved) error {
	if f.store == nil {
		return ErrStopping
	}
	return f.k.Health.Note(store.HostingFile, f.store.SaveHosting(saved))
}

// handHosting gives a core that is to be a host what an earlier one has saved.
func handHosting(config *gateway.Config, saved gateway.HostSaved) {
	if config.Host != nil {
		config.Host = new(*config.Host)
		config.Host.Saved = saved
	}
}
