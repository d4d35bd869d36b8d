package node

import (
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// readers is what the clients that read the record share.
type readers struct {
	// Each is held for a read and the rest after it: of the ledger, and of a page that a reader must pass on.
	reading, replaying sync.Mutex

	// These need the disk's turn. grown is nil unless a reader may be waiting, and replayedTo ends the last full page that was read.
	grown      chan struct{}
	replayedTo store.Cursor
}

func (r *readers) wake() {
	if r.grown != nil {
		close(r.grown)
		r.grown = nil
	}
}

// HistoryPage is a part of the history.
type HistoryPage struct {
	keeper.HistoryPage
	// Grown is closed once Last has changed.
	Grown <-chan struct{}
}

// Recorded returns the ranges of which the node keeps a history. If there are none, it must not be asked for one.
func (n *Node) Recorded() []skipplus.Range {
	if !n.keeper.HasFolder() {
		return nil
	}
	return n.keeper.Standing()
}

// CatchUpHistory stores the events that wait for the next save, and reports whether the history now adds up to a complete outage list.
// It has all that was noted before storedUntil, which is zero if the disk fails.
func (n *Node) CatchUpHistory() (storedUntil time.Time, complete bool) {
	began := time.Now()
	n.ReadLedger(func(known *ledger.Ledger, now time.Time) {
		storedUntil = known.TimeOfDay(now).Add(-time.Since(began)).Truncate(time.Millisecond)
		complete = known.Trust(n.keeper.Standing(), now).Complete()
	})
	// A disk that fails is tried at the pace of the saves, and not of the clients.
	if n.keeper.Health.Failing(store.OutageFile) || n.useHistory(n.keeper.Folder.SaveHistory) != nil {
		return time.Time{}, false
	}
	return storedUntil, complete
}

// History is [store.History.Read]. Readers that are far behind take turns, so a crowd of them costs about what one does.
func (n *Node) History(after store.Cursor, limit int) (HistoryPage, error) {
	var page HistoryPage
	var rest time.Duration
	r := &n.readers
	err := n.useHistory(func() (err error) {
		start := time.Now()
		if r.grown == nil {
			r.grown = make(chan struct{})
		}
		page.HistoryPage, err = n.keeper.Folder.ReadHistory(after, limit)
		page.Grown = r.grown
		if len(page.Events) == limit {
			// One that goes on from the last full page is alone.
			if after != r.replayedTo {
				rest = restAfterRead(time.Since(start))
			}
			r.replayedTo = page.Events[limit-1].Cursor
		}
		return err
	})
	if err != nil {
		return HistoryPage{}, err // A read that hangs may yet write to the page.
	}
	if rest > 0 {
		r.replaying.Lock()
		time.AfterFunc(rest, r.replaying.Unlock)
	}
	return page, nil
}

// useHistory gives a reader the disk's turn.
func (n *Node) useHistory(use func() error) error {
	if n.keeper.Hung() {
		return keeper.ErrHung
	}
	return n.disk.await(hungAfter, use)
}
