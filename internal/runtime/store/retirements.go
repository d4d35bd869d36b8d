package store

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// The second copy of the retirements lasts until a clean stop. Each write gives it a new name,
// so no backup that lacks a change has a file of that name to write over it.
const retirementsName = "outage.retired-"

type retirements struct {
	folder *Folder
	ledger *ledger.Ledger
	// path leads to this run's copy, which was last seen as written. It is empty if there is none.
	path    string
	written fs.FileInfo
	// outdated are those of other runs that have been read.
	outdated []string
}

// load reads the copies that crashes or backups have left.
func (r *retirements) load(now time.Time) {
	for _, name := range r.folder.namesWith(retirementsName) {
		path := filepath.Join(r.folder.dir, name)
		if path == r.path {
			continue
		}
		if file, err := os.Open(path); err == nil {
			r.ledger.LoadRetirements(file, now)
			r.outdated = append(r.outdated, path)
			_ = file.Close() // It was only read.
		}
	}
}

// lost reports whether something else has changed or deleted this run's copy.
func (r *retirements) lost() bool {
	found, _ := os.Stat(r.path)
	return r.path != "" && !unchanged(r.written, found)
}

func (r *retirements) save() error {
	if r.lost() {
		r.ledger.RewriteRetirements()
	}
	err := r.ledger.SaveRetirements(r.write)
	if err == nil {
		r.removeOutdated()
	}
	return err
}

func (r *retirements) write(whole bool, write func(ledger.File) error) (err error) {
	if err = r.folder.claim(); err != nil {
		return err
	}
	next := filepath.Join(r.folder.dir, retirementsName+rand.Text()[:secondWordBytes])
	toFile := func(file *os.File) error { return write(file) }
	if whole {
		if err = replaceFile(next, toFile); err == nil && r.path != "" {
			r.outdated = append(r.outdated, r.path)
		}
	} else if err = writeFile(r.path, 0, toFile); err == nil {
		// The new name need not outlast a power cut, after which the outage file has the change, and no backup is being copied.
		err = os.Rename(r.path, next)
	}
	if err == nil {
		r.path = next
	}
	var statErr error
	r.written, statErr = os.Stat(r.path)
	return cmp.Or(err, statErr)
}

// remove follows the last save of a run, so that a backup which is restored to a stopped agent is all that it then knows.
func (r *retirements) remove() {
	r.outdated, r.path = append(r.outdated, r.path), ""
	r.removeOutdated()
	r.ledger.RewriteRetirements()
}

func (r *retirements) removeOutdated() {
	for _, path := range r.outdated {
		_ = os.Remove(path) // If it stays, it is only read again.
	}
	r.outdated = nil
}
