package store

import (
	"time"

	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// Updated is how an [Record.Update] has gone.
type Updated struct {
	// RecordSaved is for the recorder.
	recorder.RecordSaved
	// Unread says what could not be read. Err says why the next start may lack something of the list or the retirements.
	// A history that fails catches up later, and so holds up no decision: that is HistoryErr.
	Unread, Err, HistoryErr error
}

// Update takes in what has appeared in the folder, makes a change unless that is nil, and writes all that is new.
// The last leaves nothing for later. Clock gives the ledger the time of day, and returns the steady time.
func (r *Record) Update(save recorder.RecordSave, last bool, clock func() time.Time, change func()) (u Updated) {
	began := clock()
	u.Save = save
	u.Replaced, u.Unread = r.Refresh(began)
	if change != nil {
		change()
	}
	r.decided = r.decided || save.Hurry
	u.Err = r.Save(clock(), last)
	u.Pending = r.Pending()
	if stored := r.retirements.Table(); r.interim == nil && r.retirements.Has(stored) {
		u.Stored = &stored
	}
	if r.unfetched && save.Fetched && u.Stored != nil && !u.Pending {
		r.unfetched = r.outage.folder.remove(unfetchedName) != nil
	}
	if r.ledger.Chronicled() {
		u.HistoryErr = r.History.Save(clock(), last)
	}
	u.Failed, u.Took = u.Err != nil || u.HistoryErr != nil, clock().Sub(began)
	return u
}
