package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/files"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

// While it is in doubt whether a folder is of the present fleet, what the gateway sees goes to interim files.
// They join the record if it is, and are removed if it is not, or if the gateway moves on. An operator's decisions go to the record itself.
const interimPrefix = "interim-"

// interim is what a record has besides, meanwhile.
type interim struct {
	outage *Outage
	orders register.Table
}

// SaveInterimLineage says which fleet the interim files are of.
func (f *Folder) SaveInterimLineage(l Lineage) error {
	return f.writeLineage(interimPrefix+lineageName, l)
}

func (f *Folder) interimRecord() []string {
	return slices.DeleteFunc(f.namesWith(interimPrefix), func(name string) bool { return name == interimName })
}

// DropInterim removes the record's interim files.
func (f *Folder) DropInterim() (err error) {
	for _, name := range f.interimRecord() {
		err = errors.Join(err, f.system.Remove(filepath.Join(f.dir, name)))
	}
	return err
}

// LoadInterim follows Load. It adds what was seen in the fleet of a lineage, and drops what was seen in any other.
// If it finds some, or the folder is in doubt, the record goes on in interim files until [Record.Accept].
func (r *Record) LoadInterim(present Lineage, doubted bool, now time.Time) error {
	f := r.outage.folder
	if !f.readLineage(interimPrefix + lineageName).Has(present.Tags) {
		// Where nothing can be removed, nothing can be written.
		if err := f.DropInterim(); err != nil || !doubted {
			return err
		}
	}
	r.interim = &interim{outage: f.Outage(r.outage.networkName, r.ledger)}
	r.interim.outage.prefix = interimPrefix
	r.History.beginInterim()
	_, err := r.interim.outage.takeIn(now, false)
	if !r.ledger.Empty() {
		r.ledger.Rewrite()
	}
	return errors.Join(err, f.SaveInterimLineage(present))
}

// InInterim reports whether the record goes to interim files.
func (r *Record) InInterim() bool { return r.interim != nil }

// Accept makes any interim files part of the record. The next save finishes that.
func (r *Record) Accept() error {
	if r.interim == nil {
		return nil
	}
	if err := r.History.endInterim(); err != nil {
		return err
	}
	if r.interim = nil; r.ledger.Empty() {
		return r.outage.folder.DropInterim()
	}
	for _, name := range r.outage.folder.interimRecord() {
		r.outage.retire(name)
	}
	r.ledger.Rewrite()
	return nil
}

func (i *interim) noteOrders(decisions []register.Entry) {
	var orders []register.Entry
	for _, e := range decisions {
		if stored := register.Copied(e); stored != e && register.Read(e).Kind != register.Returned {
			orders = append(orders, stored)
		}
	}
	i.orders, _ = i.orders.With(slices.Values(orders))
}

// copyPath names the interim history. It has the size of the one that it continues, so it never replaces one that a restore or another release has changed.
func (h *History) copyPath() string {
	var size int64
	if own, err := h.folder.system.Stat(h.ownPath); err == nil {
		size = own.Size()
	}
	return filepath.Join(h.folder.dir, fmt.Sprintf("%s%s.%d", interimPrefix, filepath.Base(h.ownPath), size))
}

func (h *History) beginInterim() {
	h.interim = true
	if _, err := h.folder.system.Stat(h.copyPath()); err == nil {
		h.path = h.copyPath()
	}
}

// divert comes before a write. Events wait while there is no room for the copy.
func (h *History) divert(now time.Time) error {
	if !h.interim || h.path != h.ownPath {
		return nil
	}
	if h.copyErr != nil && now.Before(h.trimAt) {
		return h.copyErr
	}
	path := h.copyPath()
	if h.known != nil {
		h.copyErr, h.trimAt = h.folder.system.Replace(path, h.copyTo), now.Add(trimPause)
	}
	copied, err := files.StatIfAny(h.folder.system, path)
	if err = cmp.Or(h.copyErr, err); err == nil {
		h.path, h.known = path, copied
	}
	return err
}

func (h *History) copyTo(out files.File) error {
	file, err := files.Open(h.folder.system, h.path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyN(out, file, h.known.Size())
	return err
}

func (h *History) endInterim() error {
	if h.path == h.copyPath() {
		if err := h.folder.system.Rename(h.path, h.ownPath); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	h.path, h.interim = h.ownPath, false
	return nil
}
