package node

import (
	"errors"

	"fernmoor.example/fernmoor/internal/runtime/store"
)

// ErrNoHistory says that the node keeps none.
var ErrNoHistory = errors.New("only an agent with a standing picture and a data folder keeps a history")

// HistoryPage is a part of the history.
type HistoryPage struct {
	Events []store.Event
	// Last is the cursor of the newest event that is stored.
	Last store.Cursor
	// Grown is closed once that has changed.
	Grown <-chan struct{}
}

// History is [store.History.Read], for the events of the standing picture.
func (n *Node) History(after store.Cursor, limit int) (HistoryPage, error) {
	d := n.disk
	if d == nil || !n.memory.ledger.Chronicled() {
		return HistoryPage{}, ErrNoHistory
	}
	if d.hung() {
		return HistoryPage{}, errHung
	}
	var page HistoryPage
	err := awaitDisk(hungAfter, func() error {
		return d.write(func(*store.Folder) (err error) {
			if d.historyGrown == nil {
				d.historyGrown = make(chan struct{})
			}
			page.Events, err = d.record.History.Read(after, limit, n.setClock())
			page.Last, page.Grown = d.record.History.Last(), d.historyGrown
			return err
		})
	})
	if err != nil {
		return HistoryPage{}, err
	}
	return page, nil
}

// saveHistory has the disk's turn.
func (n *Node) saveHistory(last bool) error {
	d := n.disk
	if !n.memory.ledger.Chronicled() {
		return nil
	}
	before := d.record.History.Last()
	err := d.record.History.Save(n.setClock(), last)
	if d.record.History.Last() != before && d.historyGrown != nil {
		close(d.historyGrown)
		d.historyGrown = nil
	}
	return err
}
