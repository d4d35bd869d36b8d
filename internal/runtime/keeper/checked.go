package keeper

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/proof"
)

const (
	// A center looks every checkedEvery. It saves if one in newOneIn is new, and after checkedLasts if any is.
	checkedEvery, checkedLasts = 10 * time.Second, time.Hour
	newOneIn                   = 16
)

// savedChecked describes the last save of the signatures that a center has checked. They only spare its next start some work.
type savedChecked struct {
	at      base.Time
	count   int
	learned uint32
	own     *credential.Credentials
}

func (k *Keeper) keepsChecked() bool {
	return k.config.Center && k.config.Credentials != nil && k.HasFolder()
}

func (f *Folder) recallChecked() (checked proof.Checked) {
	own := f.k.Credentials()
	if own == nil || !f.k.config.Center {
		return checked
	}
	checked, err := f.store.LoadChecked(own)
	if err != nil {
		f.k.log.Info("checking all certificates anew", "error", err)
	}
	f.k.driver.Hold(func() { f.k.checked = savedChecked{at: f.k.driver.Clock(), count: checked.Len(), own: own} })
	return checked
}

// keepChecked has a center save them for as long as it runs.
func (k *Keeper) keepChecked() {
	if !k.keepsChecked() {
		return
	}
	k.after(checkedEvery, func() {
		save := k.checkedToSave(k.driver.Clock()-k.checked.at >= checkedLasts)
		if save == nil {
			k.keepChecked()
			return
		}
		k.write(save, func(error) { k.keepChecked() })
	})
}

// checkedToSave returns a job for the disk's turn, or nil if there is too little that is new.
func (k *Keeper) checkedToSave(anyNew bool) func() error {
	if !k.keepsChecked() || k.opening.loading {
		return nil
	}
	core, own := k.driver.Core(), k.config.Credentials
	fresh := uint64(core.Learned() - k.checked.learned)
	if own == k.checked.own && (fresh == 0 || !anyNew && fresh*newOneIn < uint64(k.checked.count)) {
		return nil
	}
	checked := core.Checked()
	k.checked = savedChecked{k.driver.Clock(), checked.Len(), core.Learned(), own}
	return func() error {
		if k.Folder.store == nil {
			return ErrStopping
		}
		err := k.Folder.store.SaveChecked(own, checked)
		if err != nil {
			k.log.Warn("cannot save the certificates that have been checked, so the next start will be slower", "error", err)
		}
		return err
	}
}
