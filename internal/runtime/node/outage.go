package node

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// failedSavePause spares a full disk, and the log.
const failedSavePause = time.Minute

// memory is what the node does so that its watches' knowledge lasts.
type memory struct {
	ledger  *ledger.Ledger
	saving  atomic.Bool
	reading sync.Mutex

	// These are under the node's mutex.
	kept    []*keptRange
	tending bool
}

// ReadLedger lets read see what the node's watches have seen. Reading a wide range holds up
// the core's events for some milliseconds, so all readers together get a quarter of the time.
func (n *Node) ReadLedger(read func(*ledger.Ledger)) {
	n.memory.reading.Lock()
	start := time.Now()
	defer func() { time.AfterFunc(3*time.Since(start), n.memory.reading.Unlock) }()
	read(n.memory.ledger)
}

// Retire is [ledger.Ledger.Retire], and sees to it that the change is saved.
func (n *Node) Retire(r skipplus.Range) int {
	defer n.turn(n.planTending)
	return n.memory.ledger.Retire(r)
}

// recall reads the outage file, and takes up the ranges that the last run was keeping.
func (n *Node) recall() {
	m, now := &n.memory, time.Now()
	if err := n.disk.folder.LoadOutage(func(file io.Reader) error { return m.ledger.Load(file, now) }); err != nil {
		n.log.Warn("the outage file is damaged: going on with what is left", "error", err)
	}
	for r, until := range m.ledger.Kept() {
		// The time of day may be wrong after a restart.
		m.kept = append(m.kept, &keptRange{ids: r, until: Clock() + min(until.Sub(now), longestKeep)})
	}
}

// planTending has tend run soon. A node that watches nothing sets no timer.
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
			n.memory.ledger.Tick(time.Now())
			n.tendKept()
			for f := range n.feeds.open {
				f.searchRoster()
			}
		}
		if len(n.feeds.open)+len(n.memory.kept) > 0 || n.memory.saving.Load() {
			n.planTending()
		}
	})
	// The next tick does not wait for a slow disk.
	if awake && n.memory.saving.CompareAndSwap(false, true) {
		if !n.saveOutage(false) {
			time.Sleep(failedSavePause)
		}
		n.memory.saving.Store(false)
	}
}

// saveOutage writes what has changed, and reports whether that went well.
func (n *Node) saveOutage(last bool) bool {
	if n.disk == nil {
		return true
	}
	err := n.disk.write(func(folder *store.Folder) error {
		content, whole := n.memory.ledger.Unsaved(time.Now(), last)
		if len(content) == 0 {
			return nil
		}
		return folder.SaveOutage(content, whole)
	})
	if err != nil {
		n.memory.ledger.SaveFailed()
		n.disk.saveErrors.Add(1)
		n.log.Warn("cannot save the outage picture", "error", err)
	}
	return err == nil
}
