package keeper

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// This file reads and saves the record: the outage list, its history and the retirements.

// recallRecord returns its register, and may run beside the core.
func (f *Folder) recallRecord() register.Table {
	k := f.k
	f.record = f.store.Record(k.config.Network, k.Ledger, f.Share)
	f.record.History.Keep(cmp.Or(k.config.KeptEvents, store.KeptEntries))
	retirements, err := f.record.Load(k.SetClock())
	f.logUnread(err)
	return retirements
}

func (f *Folder) logUnread(err error) {
	_, foreign := errors.AsType[*ledger.ForeignError](err)
	switch {
	case foreign:
		f.k.log.Warn("the outage file is set aside", "error", err)
	case errors.Is(err, store.ErrRegisterDamaged):
		f.k.log.Warn("a file of retirements is damaged: taking what is left, and the rest from the neighbors", "error", err)
	case err != nil:
		f.k.log.Warn("the outage file is damaged or gone: going on with what is left", "error", err)
	}
}

// Share is a [store.Fleet]. It works after the stop too, for the last save.
func (f *Folder) Share(entries []register.Entry) (table register.Table) {
	k := f.k
	if len(entries) > 0 {
		aged := k.Ledger.Aged(entries, k.steady())
		// That goes out with the retirement, since the power may fail before the next tick.
		unseen := recorder.LostSight(k.Ledger, k.driver.Steady(0))
		share := func() {
			held := k.retirements()
			entries = slices.DeleteFunc(slices.Clone(entries), func(e register.Entry) bool { return overtaken(e, held) })
			aged = slices.DeleteFunc(aged, func(e wire.AgedEntry) bool { return overtaken(e.Entry, held) })
			if k.heritage.doubt != nil && !k.stopped {
				k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
					for i, e := range entries {
						entries[i] = core.PlaceDecision(now, e)
					}
				})
			}
			if !k.heritage.holdBack(entries) && !k.stopped {
				k.driver.Drive(func(now base.Time, core *gateway.Gateway) {
					core.WriteAgedRetirements(now, aged...)
					for _, tell := range unseen {
						tell(now, core)
					}
				})
			}
		}
		k.always(share)
	}
	k.driver.Hold(func() { table = k.retirements() })
	table, _ = table.With(slices.Values(entries))
	k.Watches.Flush() // The ledger must have all that was seen before that copy was.
	return table
}

// overtaken reports whether an entry is a return that has waited for a slow disk, while the fleet noted that run and decided anew.
// The core would date it now, and so undo that decision. If the run was the later after all, the list's testimony says so.
func overtaken(e register.Entry, held register.Table) bool {
	decision := register.Read(e)
	return decision.Kind == register.Returned && decision.Form == register.Fresh && held.Get(e.Key).Version > e.Version
}

// saveRecordNow is a save that the recorder has not planned.
func (f *Folder) saveRecordNow(last bool, change func()) error {
	var save recorder.RecordSave
	f.k.driver.Hold(func() { save = f.k.recorder.RecordSave() })
	return f.saveRecord(save, last, change)
}

// saveRecord makes a change unless that is nil, and writes all that is new. With no data folder it only shares that.
func (f *Folder) saveRecord(save recorder.RecordSave, last bool, change func()) error {
	k := f.k
	updated := store.Updated{RecordSaved: recorder.RecordSaved{Save: save}}
	switch {
	case !k.HasFolder():
		f.shareUnsaved()
		if change != nil {
			change()
			f.shareUnsaved()
		}
	case f.store == nil:
		updated.Err = ErrStopping
	default:
		updated = f.update(save, last, change)
	}
	var kept map[skipplus.Range]time.Time
	if updated.Replaced {
		k.log.Warn("the outage file has been changed from outside: keeping both what it has and what this run knows")
		kept = k.Ledger.Kept()
	}
	k.driver.Turn(func() {
		k.takeUpKept(kept)
		if updated.Stored != nil {
			k.driver.Core().RetirementsStored(*updated.Stored)
		}
		k.record(updated.RecordSaved)
	})
	return updated.Err
}

func (f *Folder) shareUnsaved() {
	l := f.k.Ledger
	l.Follow(f.Share(l.Decisions()), f.k.SetClock())
}

func (f *Folder) update(save recorder.RecordSave, last bool, change func()) store.Updated {
	k := f.k
	k.Watches.Flush()
	doubtErr := f.followDoubt()
	defer f.tellOfGrowth(f.record.History.Last())
	wasFailing := k.Health.Failing(store.OutageFile)
	u := f.record.Update(save, last, k.SetClock, change)
	f.logUnread(u.Unread)
	failure := k.Health.Note(store.OutageFile, errors.Join(u.Err, doubtErr, u.HistoryErr))
	if failure != nil && !wasFailing {
		k.log.Warn("cannot save the outage picture", "error", failure)
	}
	u.Failed = failure != nil
	return u
}

func (f *Folder) tellOfGrowth(before store.Cursor) {
	if f.record.History.Last() != before {
		f.k.config.HistoryGrown()
	}
}

// SaveHistory stores the events that wait for the next save.
func (f *Folder) SaveHistory() error {
	if f.store == nil {
		return ErrStopping
	}
	doubtErr := f.followDoubt()
	if !f.k.Ledger.Chronicled() {
		return doubtErr
	}
	defer f.tellOfGrowth(f.record.History.Last())
	return errors.Join(doubtErr, f.record.History.Save(f.k.SetClock(), false))
}

// HistoryPage is a part of the history.
type HistoryPage struct {
	Events []store.Event
	// Last is the cursor of the newest event that is stored.
	Last store.Cursor
	// WholeUntil is [store.History.WholeUntil].
	WholeUntil time.Time
}

// ReadHistory is [store.History.Read].
func (f *Folder) ReadHistory(after store.Cursor, limit int) (HistoryPage, error) {
	if f.store == nil {
		return HistoryPage{}, ErrStopping
	}
	history := f.record.History
	events, err := history.Read(after, limit, f.k.SetClock())
	return HistoryPage{events, history.Last(), history.WholeUntil()}, err
}
