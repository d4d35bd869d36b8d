package keeper

import (
	"errors"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// This file has what a doubt about the folder, and its end, do to the files.

func (f *Folder) heritage() (h heritage) {
	f.k.driver.Hold(func() { h = f.k.heritage })
	return h
}

func (f *Folder) takeBackFiles(tags []uint32) {
	if err := errors.Join(f.store.TakeBack(tags), f.store.SortRetirements(f.heritage().present)); err != nil {
		f.k.log.Warn("cannot sort the files of this fleet from another's", "error", err)
	}
}

// recallLineage holds back what is the fleet's in a legacy, if the folder is in doubt.
// That of another network never is, since its files say so themselves.
func (f *Folder) recallLineage(l *legacy, otherNetwork bool) {
	k, stored := f.k, f.store.LoadLineage()
	f.saver.Saved.Lineage = stored
	// The record may have reached the disk before the roster did.
	holdsFleet := l.roster.Known.Len() > 1 || f.store.HasRecord()
	var found heritage
	k.driver.Hold(func() {
		h := &k.heritage
		if len(stored.Tags) == 0 || stored.Has(h.present.Tags) || otherNetwork {
			h.lineage = stored.Then(h.present)
			return
		}
		if !holdsFleet {
			h.lineage = h.present // The old keys were no fleet's that it can vouch for.
			return
		}
		stayed := l.fleet.Size > 0 && stored.Seeds == h.present.Seeds
		h.lineage, h.doubt = h.present, &doubt{lineage: stored, roster: l.roster, witnessed: l.witnessed, size: l.fleet.Size, stayed: stayed}
		found = *h
	})
	if found.doubt == nil {
		return
	}
	// The list of leaves is dropped for good: a bench's hosts would never leave it.
	l.witnessed, l.leaves, l.hosting = register.Witnessed{}, gateway.LeafList{}, gateway.HostSaved{}
	l.roster = f.store.LoadInterimRoster(f.saver.Network, found.present)
	if l.roster.Known.Len() == 0 && found.doubt.roster.Known.Has(k.config.ID) {
		l.roster = k.rosterOfOne()
	}
}

// followDoubt comes before a save of the record.
func (f *Folder) followDoubt() error {
	h := f.heritage()
	switch {
	case h.doubt == nil:
		_ = f.saver.Label(h.lineage) // The record matters more, and the next save tries again.
		return f.record.Accept()
	case !f.record.InInterim():
		return f.record.LoadInterim(h.lineage, true, f.k.SetClock())
	}
	return nil
}

// holdBack merges entries into the retirements of a folder in doubt. It reports false of any other folder.
func (f *Folder) holdBack(entries []register.Entry) (held bool) {
	f.k.driver.Hold(func() { held = f.k.heritage.holdBack(entries) })
	return held
}

func (h *heritage) holdBack(entries []register.Entry) bool {
	if h.doubt == nil {
		return false
	}
	copies := make([]register.Entry, len(entries))
	for i, e := range entries {
		copies[i] = register.Copied(e)
	}
	h.doubt.retirements, _ = h.doubt.retirements.With(slices.Values(copies))
	return true
}

// takeBackStrays follows an acceptance. The next save reads them.
func (f *Folder) takeBackStrays() {
	if f.store != nil {
		_ = f.store.SortRetirements(f.heritage().lineage) // The next start tries again.
	}
	f.k.report(recorder.ListChanged{})
}

// reject puts the files aside, and goes on with any that were put aside under one of the fleet's tags, or else with none.
func (f *Folder) reject(foreign *doubt, fleetTags []uint32) error {
	k := f.k
	if f.store == nil || f.heritage().doubt != foreign {
		return nil
	}
	if err := f.store.PutAside(foreign.lineage); err != nil {
		return err
	}
	k.log.Warn("the data folder was kept in another fleet, as on a test bench: its roster, record and retirements are set aside as former-*")
	f.takeBackFiles(fleetTags)
	next := &doubt{lineage: f.store.LoadLineage(), witnessed: f.store.LoadSightings(f.saver.Clock)}
	next.roster, _ = f.store.LoadRoster(f.saver.Network) // The fleet's is at hand.
	saved := &f.saver.Saved
	saved.Fleet, saved.Roster, saved.Lineage = gateway.FleetMemory{}, gateway.Roster{}, store.Lineage{}
	fleet, _ := f.store.LoadFleet() // It can be counted again.
	k.driver.Turn(func() {
		// Back under those files' own key, it must not expect the size of the fleet that it has left.
		if next.lineage.Has(k.heritage.present.Tags) && !k.leaving() {
			k.fleet = fleet
			k.joinInDoubt(fleet)
		}
	})
	f.recallAnew(next)
	k.driver.Turn(func() { k.accept(next) })
	return nil
}

// dropInterim goes back to the record as the folder had it, and has that checked.
func (f *Folder) dropInterim(strayed *doubt) error {
	if f.heritage().doubt != strayed {
		return nil
	}
	if err := f.store.DropInterim(); err != nil {
		return err
	}
	next := strayed.again()
	f.recallAnew(next)
	f.k.driver.Turn(func() { f.k.checkFolder(next) })
	return nil
}

// recallAnew ends all watches, since they are entered in the old record.
func (f *Folder) recallAnew(next *doubt) {
	k := f.k
	forget := func() {
		k.Watches.CloseAll()
		k.Watches.Post(k.Ledger.Forget)
		k.heritage.doubt = next
	}
	k.always(forget) // The last save is still to come.
	k.Watches.Flush()
	f.holdBack(slices.Collect(f.recallRecord().All()))
	k.config.HistoryGrown()
}
