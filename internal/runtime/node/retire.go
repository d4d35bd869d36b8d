package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Retire is [ledger.Ledger.Retire], logged, saved and spread. It fails with [ErrStopping] if nothing was changed.
func (n *Node) Retire(r skipplus.Range) (int, error) {
	return n.change("retired dark gateways", r, func() (int, error) { return n.memory.ledger.Retire(r, n.setClock()) })
}

// Unretire is like Retire, for [ledger.Ledger.Unretire].
func (n *Node) Unretire(r skipplus.Range) (int, error) {
	return n.change("undid the retirement of gateways", r, func() (int, error) { return n.memory.ledger.Unretire(r, n.setClock()), nil })
}

// change succeeds only once the next start would find what it has done.
func (n *Node) change(what string, r skipplus.Range, apply func() (int, error)) (int, error) {
	running, behind := false, false
	n.turn(func() {
		running, behind = !n.closing, n.core.RetirementsBehind()
		n.planTending()
	})
	if !running {
		return 0, ErrStopping
	}
	if n.disk != nil && n.disk.hung() {
		return 0, fmt.Errorf("nothing is changed: %w", errHung)
	}
	// Either the change is made or it is given up. Made later, it would take in gateways that have died since.
	var decide sync.Once
	var refusal error
	count, made := 0, false
	logged := func() {
		decide.Do(func() {
			n.memory.ledger.SetBehind(behind)
			if count, refusal = apply(); refusal == nil {
				made = true
				n.log.Warn(what, "from", r.From, "to", r.To, "count", count)
			}
		})
	}
	if n.disk == nil {
		n.shareUnsaved()
		logged()
		n.shareUnsaved()
		return count, refusal
	}
	err := awaitDisk(hungAfter, func() error { return n.saveOutage(false, logged) })
	decide.Do(func() {})
	switch {
	case refusal != nil:
		err = refusal
	case err == nil || errors.Is(err, ErrStopping):
	case made:
		err = fmt.Errorf("the change is made, but a restart may undo it: %w", err)
	default:
		err = fmt.Errorf("nothing is changed: %w", err)
	}
	return count, err
}

// writeRetirements is a [store.Fleet]. It works after the stop too, for the last save.
func (n *Node) writeRetirements(entries []register.Entry) (table register.Table) {
	if len(entries) > 0 {
		n.call(func() { n.core.WriteRetirements(n.now, entries...) })
	}
	n.mu.Lock()
	table = n.core.Retirements()
	n.mu.Unlock()
	table, _ = table.With(slices.Values(entries))
	n.memory.scribe.flush() // The ledger must have all that was seen before that copy was.
	return table
}

// shareUnsaved does a [store.Record]'s sharing, for a node that has no data folder.
func (n *Node) shareUnsaved() {
	m := &n.memory
	m.ledger.Follow(n.writeRetirements(m.ledger.Decisions()), n.setClock())
}

// noticeRegister puts a change in order with what the watches see, so that the ledger knows whether a gateway has returned since its retirement.
func (n *Node) noticeRegister() {
	if m := &n.memory; len(n.feeds.open) > 0 {
		table, now := n.core.Retirements(), steadyNow()
		m.scribe.post(func() { m.ledger.Follow(table, now) })
	}
	n.planTending()
	n.noticeSighting()
}
