package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// The outage file holds what watches have seen. Package ledger knows its format.
const (
	outageName = "outage"
	// An empty file says that there has been one, so that its loss is not taken for a first start.
	begunOutageName = "outage.begun"
	// These begin the names of files that are set aside. Another network's is taken in again if the gateway returns there.
	damagedOutageName, foreignOutageName = "outage.damaged", "outage.network-%08x"
)

// arrivalPause is how long a file that is being copied in may stand still before it counts as damaged.
const arrivalPause = 10 * time.Second

var errOutageReplaced = errors.New("something else has changed the outage file meanwhile")

// Outage keeps a ledger in a folder. It writes only to a file that it has read: whatever else it finds
// under the name, as after a late mount or a restore, is first added to the ledger, or else set aside.
type Outage struct {
	folder      *Folder
	ledger      *ledger.Ledger
	network     uint32
	networkName string
	// prefix begins the names of its files.
	prefix string
	// cleared have been taken from the ledger, and are yet to be saved.
	cleared []skipplus.ID
	// known is the file as it was last read or written, or nil if there was none.
	known fs.FileInfo
	// upgraded: the folder has a register, so this release has run in it.
	upgraded bool
	// damaged: that file holds what could not be read.
	damaged bool
	// arriving is a file that has appeared and is not whole, as it has been since arrivingSince.
	arriving      fs.FileInfo
	arrivingSince time.Time
	// outdated are the other files that have been read. They go once the outage file has what they hold.
	outdated []string
}

// Outage ties a new ledger to the folder. Only one of its methods may run at a time.
func (f *Folder) Outage(network string, l *ledger.Ledger) *Outage {
	o := &Outage{folder: f, ledger: l, network: ledger.NetworkTag(network), networkName: network}
	l.SetNetwork(o.network)
	return o
}

func (o *Outage) path(name string) string { return filepath.Join(o.folder.dir, o.prefix+name) }

// Load reads what earlier runs have left. An error says what is missing from the ledger.
func (o *Outage) Load(now time.Time) error {
	_, begunErr := o.folder.system.Stat(o.path(begunOutageName))
	_, err := o.folder.system.Stat(o.path(outageName))
	if err == nil || errors.Is(err, fs.ErrNotExist) && begunErr != nil {
		_, err = o.takeIn(now, false)
	} else {
		// An earlier release's second name may still lead to the file, or to an older one. If not, the loss is noted all the same.
		_ = o.read(o.folder.lastSealed(outageName), ledger.Source{}, now)
		_ = o.ledger.Load(ledger.Source{Content: io.MultiReader()}, now)
	}
	return errors.Join(err, o.takeBack(fmt.Sprintf(foreignOutageName, o.network), now), o.takeEarlier(now))
}

// Refresh takes in the file, if it is not the one that was last read or written, and reports whether that was so.
// One that is not whole is left alone for as long as it changes, and saves fail meanwhile.
func (o *Outage) Refresh(now time.Time) (changed bool, err error) {
	if changed, err = o.takeIn(now, true); changed {
		err = errors.Join(err, o.takeEarlier(now))
	}
	return changed, err
}

func (o *Outage) takeIn(now time.Time, mayWait bool) (changed bool, err error) {
	found, err := o.stat()
	// After an error a save finds the same, and fails.
	if other := err == nil && !unchanged(o.known, found); !other {
		o.arriving = nil
		return false, nil
	}
	if mayWait && found != nil && unchanged(o.arriving, found) {
		if now.Sub(o.arrivingSince) < arrivalPause {
			return false, nil
		}
		mayWait = false
	}
	if o.known != nil || !o.ledger.Empty() {
		o.ledger.Rewrite()
	}
	if o.arriving = nil; found != nil {
		err = o.readCurrent(now, mayWait)
	}
	if errors.Is(err, ledger.ErrArriving) {
		o.arriving, o.arrivingSince = found, now
		return false, nil
	}
	o.known, o.damaged = found, false
	if foreign, is := errors.AsType[*ledger.ForeignError](err); is {
		return true, errors.Join(err, o.putAway(fmt.Sprintf(foreignOutageName, foreign.Network)))
	}
	o.damaged = err != nil
	return true, err
}

func (o *Outage) readCurrent(now time.Time, arriving bool) error {
	_, network := o.folder.anyRoster()
	source := ledger.Source{Network: network, Arriving: arriving}
	source.Restored = o.upgraded || len(o.folder.namesWith(clearedName)) > 0
	source.Cleared = func() register.Table { return o.readCleared().Table() }
	if begun, err := o.folder.system.Stat(o.path(begunOutageName)); err == nil {
		source.Begun = begun.ModTime()
	}
	if sealed, err := files.Open(o.folder.system, o.path(o.folder.lastSealed(outageName))); err == nil {
		defer sealed.Close()
		source.Sealed = sealed
	}
	return o.read(outageName, source, now)
}

func (o *Outage) read(name string, source ledger.Source, now time.Time) error {
	file, err := files.Open(o.folder.system, o.path(name))
	if err != nil {
		source.Content = io.MultiReader()
		return errors.Join(err, o.ledger.Load(source, now))
	}
	defer file.Close()
	source.Content = file
	if info, err := file.Stat(); err == nil {
		source.Modified, source.Crashed = info.ModTime(), len(o.folder.namesWith(secondCopyName)) > 0
	}
	return o.ledger.Load(source, now)
}

// putAway moves another network's file at once, since the roster that may be the only sign of that is about to be replaced.
func (o *Outage) putAway(name string) error {
	_ = o.folder.system.Remove(o.path(begunOutageName)) // At worst a loss is told of.
	if err := o.folder.system.Rename(o.path(outageName), o.folder.freeName(name)); err != nil {
		o.damaged = true
		return err
	}
	o.known = nil
	return nil
}

// freeName returns a path that begins with a name, and is not in use.
func (f *Folder) freeName(name string) string {
	path := filepath.Join(f.dir, name)
	for number := 2; ; number++ {
		if _, err := f.system.Lstat(path); err != nil {
			return path
		}
		path = filepath.Join(f.dir, fmt.Sprintf("%s.%d", name, number))
	}
}

func (o *Outage) stat() (fs.FileInfo, error) {
	return files.StatIfAny(o.folder.system, o.path(outageName))
}

func unchanged(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return files.Same(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// Save is [ledger.Ledger.Save], and follows Refresh. Once it has returned nil, the next start reads all earlier changes.
func (o *Outage) Save(now time.Time, last bool) error {
	if o.arriving != nil {
		if !last {
			return ledger.ErrArriving
		}
		_, _ = o.takeIn(now, false) // The ledger tells of the loss.
	}
	return o.ledger.Save(now, last, func(whole bool, write func(ledger.File) error) error {
		if err := o.folder.claim(); err != nil {
			return err
		}
		if whole {
			return o.replace(write)
		}
		return o.add(write)
	})
}

// adopt fails unless the name leads to a file that has just been written. Some file systems date that only when it is closed.
func (o *Outage) adopt(written fs.FileInfo) error {
	found, err := o.stat()
	if found == nil || !files.Same(found, written) || found.Size() != written.Size() {
		return cmp.Or(err, errOutageReplaced)
	}
	o.known = found
	return nil
}

func (o *Outage) add(write func(ledger.File) error) error {
	var written fs.FileInfo
	err := files.Write(o.folder.system, o.path(outageName), 0, func(file files.File) error {
		if opened, err := file.Stat(); err != nil || !unchanged(o.known, opened) {
			return cmp.Or(err, errOutageReplaced)
		}
		err := write(file)
		var statErr error
		written, statErr = file.Stat()
		return errors.Join(err, statErr)
	})
	if written == nil {
		return err
	}
	return errors.Join(err, o.adopt(written))
}

func (o *Outage) replace(write func(ledger.File) error) error {
	var written fs.FileInfo
	err := o.folder.system.Replace(o.path(outageName), func(file files.File) (err error) {
		if err = write(file); err != nil {
			return err
		}
		if written, err = file.Stat(); err != nil {
			return err
		}
		return o.makeWay()
	})
	if err != nil {
		return err
	}
	if err = o.adopt(written); err != nil {
		return err
	}
	for _, name := range o.outdated {
		_ = o.folder.system.Remove(o.path(name)) // If it stays, it is only read again.
	}
	o.outdated = nil
	return files.CreateEmpty(o.folder.system, o.path(begunOutageName))
}

// makeWay comes just before the file is replaced. It fails unless nothing would be lost.
func (o *Outage) makeWay() error {
	if found, err := o.stat(); err != nil || !unchanged(o.known, found) {
		return cmp.Or(err, errOutageReplaced)
	}
	if !o.damaged {
		return nil
	}
	// A link leaves no moment without a file. But not every file system has them, and one to another user's file is refused.
	if kept := o.folder.freeName(damagedOutageName); o.folder.system.Link(o.path(outageName), kept) != nil {
		if err := o.folder.system.Rename(o.path(outageName), kept); err != nil {
			return err
		}
		o.known = nil
	}
	o.damaged = false
	return nil
}
