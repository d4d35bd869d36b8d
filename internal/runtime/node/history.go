package node

import (
	"errors"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// HistoryPage is a part of the history.
type HistoryPage struct {
	Events []store.Event
	// Last is the cursor of the newest event that is stored.
	Last store.Cursor
	// WholeUntil is [store.History.WholeUntil].
	WholeUntil time.Time
	// Grown is closed once Last has changed.
	Grown <-chan struct{}
}

// Recorded returns the ranges of which the node keeps a history. If there are none, it must not be asked for one.
func (n *Node) Recorded() []skipplus.Range {
	if n.disk == nil {
		return nil
	}
	return n.memory.standing
}

// CatchUpHistory stores the events that wait for the next save, and reports whether the history now adds up to a complete outage list.
// It has all that was noted before storedUntil, which is zero if the disk fails.
func (n *Node) CatchUpHistory() (storedUntil time.Time, complete bool) {
	began := time.Now()
	n.ReadLedger(func(known *ledger.Ledger, now time.Time) {
		storedUntil = known.TimeOfDay(now).Add(-time.Since(began)).Truncate(time.Millisecond)
		complete = known.Trust(n.memory.standing, now).Complete()
	})
	save := func() error { return errors.Join(n.followDoubt(), n.saveHistory()) }
	// A disk that fails is tried at the pace of the saves, and not of the clients.
	if n.disk.health.Failing(store.OutageFile) || n.useHistory(save) != nil {
		return time.Time{}, false
	}
	return storedUntil, complete
}

// History is [store.History.Read]. Readers that are far behind take turns, so a crowd of them costs about what one does.
func (n *Node) History(after store.Cursor, limit int) (HistoryPage, error) {
	var page HistoryPage
	var rest time.Duration
	d := n.disk
	err := n.useHistory(func() (err error) {
		start := time.Now()
		if d.historyGrown == nil {
			d.historyGrown = make(chan struct{})
		}
		page.Events, err = d.record.History.Read(after, limit, n.setClock())
		page.Last, page.WholeUntil, page.Grown = d.record.History.Last(), d.record.History.WholeUntil(), d.historyGrown
		if len(page.Events) == limit {
			// One that goes on from the last full page is alone.
			if after != d.replayedTo {
				rest = restAfterRead(time.Since(start))
			}
			d.replayedTo = page.Events[limit-1].Cursor
		}
		return err
	})
	if err != nil {
		return HistoryPage{}, err // A read that hangs may yet write to the page.
	}
	if rest > 0 {
		d.replaying.Lock()
		time.AfterFunc(rest, d.replaying.Unlock)
	}
	return page, nil
}

// useHistory gives a reader the disk's turn.
func (n *Node) useHistory(use func() error) error {
	d := n.disk
	if d.hung() {
		return errHung
	}
	return awaitDisk(hungAfter, func() error { return d.write(func(*store.Folder) error { return use() }) })
}

// saveHistory has the disk's turn.
func (n *Node) saveHistory() error {
	d := n.disk
	if !n.memory.ledger.Chronicled() {
		return nil
	}
	before := d.record.History.Last()
	err := d.record.History.Save(n.setClock(), false)
	if d.record.History.Last() != before {
		d.wakeReaders()
	}
	return err
}

func (d *disk) wakeReaders() {
	if d.historyGrown != nil {
		close(d.historyGrown)
		d.historyGrown = nil
	}
}
