package store

import (
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// A rest follows a save of what others have decided, to spare the flash. It grows with the file, so that takes 10 kB a second at most.
const registerRest, restPerEntry = 5 * time.Second, 5 * time.Millisecond

// Fleet merges entries into the gateway's copy of the register of retirements, and returns that copy.
type Fleet func(entries []register.Entry) register.Table

// Record is all that a folder keeps of outages: the checkpoint, the history and the retirements. Only one of its methods may run at a time.
//
// The retirements have three copies: the fleet's, the register's file, and the versions in the ledger and its checkpoint.
// Each is merged into the others, so it does not matter which of them has been restored, damaged or read late.
type Record struct {
	History *History

	ledger      *ledger.Ledger
	outage      *Outage
	retirements *Register
	fleet       Fleet
	// restsUntil is when the register may next be saved, unless the ledger has decided something since the last time.
	restsUntil time.Time
	decided    bool
	// found: the register's files have brought something that the fleet has yet to be shown.
	found bool
	// unfetched: the folder has that mark.
	unfetched bool
	// interim is nil unless the folder is in doubt.
	interim *interim
}

// Record ties a new ledger to the folder, and to the fleet.
func (f *Folder) Record(network string, l *ledger.Ledger, fleet Fleet) *Record {
	return &Record{History: f.History(network, l), ledger: l, outage: f.Outage(network, l), retirements: f.Register(RetirementsName, network), fleet: fleet}
}

// Load reads what earlier runs have left, and returns the register for the gateway to start with. An error says what is missing.
// It does not call the fleet, nor read the history.
func (r *Record) Load(now time.Time) (register.Table, error) {
	err := r.readRetirements()
	r.ledger.Follow(r.retirements.Table(), now)
	return r.retirements.Table(), errors.Join(err, r.outage.Load(now))
}

// Refresh takes in what has appeared in the folder, and what the fleet has decided. It reports whether the checkpoint was replaced.
func (r *Record) Refresh(now time.Time) (replaced bool, err error) {
	registerErr := r.readRetirements()
	// A restore may have deleted the register's file, and a merge takes long.
	if held := r.retirements.Table(); !r.retirements.Has(held) {
		_ = r.retirements.Save(held) // The save tries again.
	}
	replaced, err = r.outage.Refresh(now)
	if r.interim != nil {
		_, _ = r.interim.outage.takeIn(now, false) // The ledger tells of any loss.
	}
	r.share(now)
	return replaced, errors.Join(registerErr, err)
}

func (r *Record) readRetirements() error {
	before := r.retirements.Table().Summary()
	err := r.retirements.Refresh()
	r.found = r.found || r.retirements.Table().Summary() != before
	r.outage.upgraded = len(r.retirements.files) > 0
	return err
}

func (r *Record) share(now time.Time) register.Table {
	table, news := r.fleet(nil), r.ledger.Decisions()
	if r.decided = r.decided || len(news) > 0; r.interim != nil {
		r.interim.noteOrders(news)
	}
	if stored := r.retirements.Table(); stored.Summary() != table.Summary() {
		_, lacking := table.With(stored.Since(table))
		if r.found {
			lacking = slices.Collect(stored.Since(table)) // One with a lower version may be the later.
		}
		for _, e := range lacking {
			news = append(news, register.Copied(e))
		}
	}
	r.found = false
	if len(news) > 0 {
		table = r.fleet(news)
	}
	r.ledger.Follow(table, now)
	return table
}

// Save follows Refresh. Once it has returned nil, the next start reads all that the ledger has seen and decided.
// What others have decided may be left for a later call, unless this is the last: see [Record.Pending].
func (r *Record) Save(now time.Time, last bool) (err error) {
	// The register comes first, as no backup can be copied over it.
	table := r.share(now)
	if r.interim != nil {
		return errors.Join(r.retirements.Save(r.interim.orders), r.interim.outage.Save(now, last))
	}
	if r.retirements.Has(table) {
		r.decided, err = false, r.retirements.Save(table) // which only tidies up
	} else if last || r.decided || !now.Before(r.restsUntil) {
		err = r.retirements.Save(table)
		r.restsUntil, r.decided = now.Add(max(registerRest, restPerEntry*time.Duration(table.Summary().Len))), r.decided && err != nil
	}
	return errors.Join(err, r.outage.saveCleared(), r.outage.Save(now, last))
}

// Pending reports whether Save has left something for later.
func (r *Record) Pending() bool { return r.interim == nil && !r.retirements.Has(r.fleet(nil)) }
