package node

import (
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const maxReadingTakes = 5 * time.Millisecond

// memory is what the node does so that its watches' knowledge lasts.
type memory struct {
	ledger  *ledger.Ledger
	saving  atomic.Bool
	reading sync.Mutex
	// standing are the ranges that the settings keep watched.
	standing  []skipplus.Range
	timeOfDay func() time.Time

	// These are under the node's mutex.
	kept    []*keptRange
	tending bool
}

// setClock tells the ledger the time of day, and returns the time that it goes by.
func (n *Node) setClock() time.Time {
	now, ofDay := steadyNow(), n.memory.timeOfDay()
	// A stall between the two readings would pass for a step of the clock.
	for steadyNow().Sub(now) > maxReadingTakes {
		now, ofDay = steadyNow(), n.memory.timeOfDay()
	}
	n.memory.ledger.SetClock(bootNumber(), now, ofDay)
	return now
}

// ReadLedger lets read see what the node's watches have seen. Reading a wide range holds up
// the core's events for some milliseconds, so all readers together get a quarter of the time.
func (n *Node) ReadLedger(read func(known *ledger.Ledger, now time.Time)) {
	n.memory.reading.Lock()
	// Running the core first lets it notice a pause, which makes its watches stale.
	n.call(func() {})
	start := time.Now()
	defer func() { time.AfterFunc(3*time.Since(start), n.memory.reading.Unlock) }()
	read(n.memory.ledger, n.setClock())
}

// Retire is [ledger.Ledger.Retire], logged and saved.
func (n *Node) Retire(r skipplus.Range) (int, error) {
	return n.noteChange("retired dark gateways", r, n.memory.ledger.Retire(r, n.setClock()))
}

// Unretire is [ledger.Ledger.Unretire], logged and saved.
func (n *Node) Unretire(r skipplus.Range) (int, error) {
	return n.noteChange("undid the retirement of gateways", r, n.memory.ledger.Unretire(r))
}

func (n *Node) noteChange(what string, r skipplus.Range, count int) (int, error) {
	n.log.Warn(what, "from", r.From, "to", r.To, "count", count)
	if err := n.saveOutage(false); err != nil {
		return count, fmt.Errorf("the change is made, but a restart may undo it: %w", err)
	}
	return count, nil
}

// recall reads the outage file, and takes up the ranges that the last run was keeping.
func (n *Node) recall() {
	m, now := &n.memory, n.setClock()
	if err := n.disk.folder.LoadOutage(func(file io.Reader) error { return m.ledger.Load(file, now) }); err != nil {
		n.log.Warn("the outage file is damaged or gone: going on with what is left", "error", err)
	}
	for r, until := range m.ledger.Kept() {
		// The time of day may be wrong after a boot.
		m.kept = append(m.kept, &keptRange{ids: r, until: Clock() + min(until.Sub(m.ledger.TimeOfDay(now)), longestKeep)})
	}
}

// planTending has tend run soon. A node that has watched nothing sets no timer.
func (n *Node) planTending() {
	if m := &n.memory; !m.tending {
		m.tending = true
		time.AfterFunc(ledger.TickEvery, n.tend)
	}
}

func (n *Node) tend() {
	awake := false
	n.turn(func() {
		n.memory.tending = false
		if awake = !n.paused && n.rejoin == nil && !n.closing; awake {
			n.memory.ledger.Tick(n.setClock())
			n.tendKept()
			for f := range n.feeds.open {
				f.searchRoster()
			}
		}
		// With no watch open, dates must still follow the clock.
		if len(n.feeds.open)+len(n.memory.kept) > 0 || n.memory.saving.Load() || !n.memory.ledger.Empty() {
			n.planTending()
		}
	})
	// The next tick does not wait for a slow disk.
	if awake && n.memory.saving.CompareAndSwap(false, true) {
		if n.saveOutage(false) != nil {
			time.Sleep(failedSavePause)
		}
		n.memory.saving.Store(false)
	}
}

// saveOutage writes what has changed.
func (n *Node) saveOutage(last bool) error {
	if n.disk == nil {
		return nil
	}
	err := n.disk.write(func(folder *store.Folder) error {
		return n.memory.ledger.Save(n.setClock(), last, func(whole bool, write func(ledger.File) error) error {
			return n.disk.note(outageFile, folder.SaveOutage(whole, func(file *os.File) error { return write(file) }))
		})
	})
	if err != nil {
		n.log.Warn("cannot save the outage picture", "error", err)
	}
	return err
}
