package node

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	maxReadingTakes = 5 * time.Millisecond
	// A read of the ledger is followed by a rest of three times its length. No read needs one over maxRest: the process was paused.
	restPerRead, maxRest = 3, 50 * time.Millisecond
	// So is a save that fails, which may have written much in vain.
	restPerFailure, maxFailureRest = 10, 5 * time.Second
	// idlePause is how soon a node that has no record looks again whether one has appeared, as by a late mount.
	idlePause = 4 * time.Second
)

// memory is what the node does so that its watches' knowledge lasts.
type memory struct {
	// ledger may be locked for long. Under the node's mutex it is reached only through the scribe.
	ledger  *ledger.Ledger
	scribe  scribe
	saving  atomic.Bool
	reading sync.Mutex
	// asking: the ledger's doubted ids are being looked up.
	asking atomic.Bool
	// recalling: the stored record has yet to be read, so no list of the dark is complete.
	recalling atomic.Bool
	// standing are the ranges that the settings keep watched.
	standing  []skipplus.Range
	timeOfDay func() time.Time

	// These are under the node's mutex.
	kept    []*keptRange
	tending bool
	// idle is nil if nothing but the node changes its folder.
	idle *time.Timer
	// compared tells the roster that the ledger last got from any other.
	compared rosterMark
	// rosterIDs is the size of the roster, which it has had since rosterGrewAt.
	rosterIDs    int
	rosterGrewAt time.Duration
	// settled: it has had the fleet's roster and retirements in this run.
	settled bool
	// inventoried: there is an inventory, which stands in for the roster.
	inventoried bool
	// everFetched: the data folder has had the fleet's retirements at some time.
	everFetched bool
	// hurrying: a save is about to begin for a gateway that waits for it.
	hurrying bool
	// recalledAt is when the stored record was read.
	recalledAt time.Duration
	// levelAt is when the register was last seen to lack nothing.
	levelAt time.Duration
	// runsDue: the register or the ledger has changed since the retirements were held against the runs that watches have seen.
	runsDue bool
}

// rosterMark differs between two rosters of a run, since within a generation one only grows. The register's ids are expected too.
type rosterMark struct {
	generation uint64
	ids        int
	register   register.Summary
}

// noticeRoster follows any change of it.
func (n *Node) noticeRoster() {
	if m := &n.memory; n.core != nil && n.core.Roster().Known.Len() != m.rosterIDs {
		m.rosterIDs, m.rosterGrewAt = n.core.Roster().Known.Len(), n.now
	}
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

// ReadLedger lets read see what the node's watches have seen. All readers together get a quarter of the time.
func (n *Node) ReadLedger(read func(known *ledger.Ledger, now time.Time)) {
	m := &n.memory
	m.reading.Lock()
	// Running the core first lets it notice a pause, which makes its watches stale.
	n.call(func() {})
	n.turn(func() { n.updateLedger(false) })
	m.scribe.flush()
	start := time.Now()
	defer func() { time.AfterFunc(restAfterRead(time.Since(start)), m.reading.Unlock) }()
	read(m.ledger, n.setClock())
}

// CutOff reports whether the gateway marks its answers.
func (n *Node) CutOff() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.CutOff()
}

func restAfterRead(took time.Duration) time.Duration { return min(restPerRead*took, maxRest) }

// recall reads the outage record, and returns its register. It has the disk's turn, and may run beside the core.
func (n *Node) recall() register.Table {
	n.disk.record = n.disk.folder.Record(n.network, n.memory.ledger, n.writeRetirements)
	retirements, err := n.disk.record.Load(n.setClock())
	n.logUnread(err)
	return retirements
}

func (n *Node) logUnread(err error) {
	if _, foreign := errors.AsType[*ledger.ForeignError](err); foreign {
		n.log.Warn("the outage file is set aside", "error", err)
	} else if errors.Is(err, store.ErrRegisterDamaged) {
		n.log.Warn("a file of retirements is damaged: taking what is left, and the rest from the neighbors", "error", err)
	} else if err != nil {
		n.log.Warn("the outage file is damaged or gone: going on with what is left", "error", err)
	}
}

// planTending has tend run soon.
func (n *Node) planTending() {
	if m := &n.memory; !m.tending {
		m.tending = true
		time.AfterFunc(ledger.TickEvery, n.tend)
	}
}

// updateLedger gives the ledger the time and the roster, and reports whether the node is awake.
func (n *Node) updateLedger(tick bool) (awake bool) {
	if n.planTending(); n.paused || n.rejoin != nil || n.closing {
		return false
	}
	m, now, roster, retirements := &n.memory, steadyNow(), n.core.Roster(), n.retirements()
	n.dateRegister()
	// With an old or empty disk, it would list some who are retired, or leave out some who no longer are.
	trusted := n.core.RetirementsCaughtUp() && !m.recalling.Load() && !n.foldersWithheld() && (m.inventoried || n.core.RosterTrusted())
	m.settled = m.settled || trusted
	if d := n.heritage.doubted(); d != nil {
		roster = d.roster
	}
	var unsearched []*Feed
	for f := range n.feeds.open {
		if trusted && f.synced && !f.searched {
			f.searched, unsearched = true, append(unsearched, f)
		}
	}
	mark := rosterMark{roster.Generation, roster.Known.Len(), retirements.Summary()}
	changed := mark != m.compared
	m.compared = mark
	lagging, grewAt := n.retirementsLag(), m.rosterGrewAt
	m.scribe.post(func() {
		n.setClock()
		m.ledger.Tick(now)
		m.ledger.Follow(retirements, now)
		m.ledger.SetLagging(lagging)
		if grewAt != 0 {
			m.ledger.SetRosterGrown(steadyAt(grewAt))
		}
		for _, f := range unsearched {
			f.notes.Search(roster.Known.Within, now)
		}
		if changed || tick && m.ledger.Awaiting() {
			m.ledger.Await(roster.Known.Within, trusted, now)
		}
		if tick && trusted {
			m.ledger.NoteRoster(roster.Known.Within, now)
		} else if tick {
			m.ledger.NoteRoster(nil, now)
		}
	})
	return true
}

func (n *Node) tend() {
	m, awake, runsDue := &n.memory, false, false
	n.turn(func() {
		if awake = n.updateLedger(true); awake {
			n.tendKept()
			runsDue, m.runsDue = m.runsDue, false
		}
	})
	m.scribe.flush()
	if runsDue {
		n.testifyToRuns()
	}
	n.logSetAside()
	n.askAfterDoubted()
	empty := m.ledger.Empty()
	n.turn(func() {
		// With no watch open, dates must still follow the clock.
		if m.tending = false; len(n.feeds.open)+len(m.kept) > 0 || !empty || n.disk != nil && n.disk.failing.Load()&outageFile != 0 {
			n.planTending()
		} else if m.idle != nil {
			m.idle.Reset(idlePause)
		}
	})
	// The next tick does not wait for a slow disk.
	if awake && n.disk == nil {
		n.shareUnsaved()
	} else if awake && m.saving.CompareAndSwap(false, true) {
		if start := time.Now(); n.saveOutage(false, nil) != nil {
			time.Sleep(min(restPerFailure*time.Since(start), maxFailureRest))
		}
		m.saving.Store(false)
	}
}

// saveOutage takes in a file that has appeared in the folder, makes a change unless that is nil, and writes all that is new.
func (n *Node) saveOutage(last bool, change func()) error {
	d, m := n.disk, &n.memory
	if d == nil {
		return nil
	}
	return d.write(func(*store.Folder) error {
		m.scribe.flush()
		n.mu.Lock() // The last save comes after the last turn.
		compared, hurrying := n.core.RetirementsCompared(), m.hurrying
		m.hurrying = false
		n.mu.Unlock()
		if hurrying {
			d.record.Hurry()
		}
		doubtErr := n.followDoubt()
		replaced, err := d.record.Refresh(n.setClock())
		if n.logUnread(err); replaced {
			n.log.Warn("the outage file has been changed from outside: keeping both what it has and what this run knows")
			kept := m.ledger.Kept()
			n.turn(func() {
				m.runsDue = true
				n.takeUpKept(kept)
				n.saveSoon()
				n.planTending()
			})
		}
		if change != nil {
			change()
		}
		// A history that fails catches up later, and so holds up no decision.
		err = d.record.Save(n.setClock(), last)
		n.noteStored(compared)
		failing := d.failing.Load()&outageFile != 0
		if failure := d.note(outageFile, errors.Join(err, doubtErr, n.saveHistory(last))); failure != nil && !failing {
			n.log.Warn("cannot save the outage picture", "error", failure)
		}
		return err
	})
}

// noteStored follows a save of the record, and has the disk's turn. Compared is whether the core had the fleet's retirements before it.
func (n *Node) noteStored(compared bool) {
	d, m := n.disk, &n.memory
	stored, whole := d.record.Stored()
	pending := d.record.Pending()
	n.mu.Lock()
	if whole {
		n.core.RetirementsStored(stored)
	}
	if pending && !n.stopped {
		n.planTending()
	}
	first := compared && whole && !pending && !m.everFetched
	m.everFetched = m.everFetched || first
	n.mu.Unlock()
	if first {
		_ = d.folder.ClearUnfetched() // The next run does it again.
	}
}
