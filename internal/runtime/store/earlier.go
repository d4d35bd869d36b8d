package store

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Release 0.5.0 kept these files beside the outage file. They are read, and go once that has been replaced with all that they hold.
const (
	// NAME.v2-WORD was a second name of a sealed file, which outlasted release 0.3.0.
	secondInfix = ".v2-"
	// A crash left a second copy of the retirements.
	secondCopyName = "outage.retired-"
	// Gateways that it took for a bench's were set aside, with their roster, by a key's fingerprint. That was a guess, so they count again.
	asideName, asideRosterName, keyName = "outage.aside-", "outage.roster-", "outage.key"
)

// clearedName is that of a register which never leaves its folder: see [ledger.Ledger.TakeCleared]. It is seldom needed, and so not kept in memory.
const clearedName = "not-retired"

func (o *Outage) readCleared() *Register {
	cleared := o.folder.Register(clearedName, o.networkName)
	_ = cleared.Refresh() // Damage only lets a backup of release 0.4.0 say more.
	return cleared
}

func (o *Outage) saveCleared() error {
	if o.cleared = append(o.cleared, o.ledger.TakeCleared()...); len(o.cleared) == 0 {
		return nil
	}
	// A whole fleet's entries at once would take three times the memory of the table.
	var table register.Table
	var entries []register.Entry
	for ids := range slices.Chunk(o.cleared, entriesAtOnce/8) {
		entries = entries[:0]
		for _, id := range ids {
			entries = append(entries, register.Entry{Key: id, Version: 1})
		}
		table, _ = table.With(slices.Values(entries))
	}
	err := o.readCleared().Save(table)
	if err == nil {
		o.cleared = nil
	}
	return err
}

// takeEarlier reads those files.
func (o *Outage) takeEarlier(now time.Time) (failures error) {
	for _, name := range o.folder.namesWith(secondCopyName) {
		if file, err := files.Open(o.folder.system, o.path(name)); err == nil {
			o.ledger.LoadRetirements(file, now)
			o.retire(name)
			_ = file.Close() // It was only read.
		}
	}
	failures = o.takeBack(asideName, now)
	for _, prefix := range [...]string{outageName + secondInfix, asideRosterName, keyName} {
		for _, name := range o.folder.namesWith(prefix) {
			o.retire(name)
		}
	}
	return failures
}

// retire has a file removed after the next save, which replaces the outage file.
func (o *Outage) retire(name string) {
	o.outdated = append(o.outdated, name)
	o.ledger.Rewrite()
}

// takeBack reads the records that have been put away under a prefix.
func (o *Outage) takeBack(prefix string, now time.Time) (failures error) {
	for _, name := range o.folder.namesWith(prefix) {
		err := o.read(name, ledger.Source{}, now)
		if _, foreign := errors.AsType[*ledger.ForeignError](err); err == nil {
			o.retire(name)
		} else if !foreign {
			failures = errors.Join(failures, err, o.folder.system.Rename(o.path(name), o.folder.freeName(damagedOutageName)))
		}
	}
	return failures
}

// lastSealed returns the newest second name that a file has left behind, or else one that leads nowhere.
func (f *Folder) lastSealed(name string) string {
	file, _ := f.system.Stat(filepath.Join(f.dir, name))
	newest, at := name+secondInfix, time.Time{}
	for _, other := range f.namesWith(name + secondInfix) {
		if second, err := f.system.Stat(filepath.Join(f.dir, other)); err == nil && !files.Same(file, second) && second.ModTime().After(at) {
			newest, at = other, second.ModTime()
		}
	}
	return newest
}
