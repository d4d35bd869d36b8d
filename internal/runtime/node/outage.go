package node

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

const (
	maxReadingTakes = 5 * time.Millisecond
	// A read of the ledger is followed by a rest of three times its length. No read needs one over maxRest: the process was paused.
	restPerRead, maxRest = 3, 50 * time.Millisecond
)

// memory is what the node does so that its watches' knowledge lasts.
type memory struct {
	// ledger may be locked for long. Under the node's mutex it is reached only through the scribe.
	ledger  *ledger.Ledger
	scribe  scribe
	reading sync.Mutex
	// asking: the ledger's doubted ids are being looked up.
	asking atomic.Bool
	// recalling: the stored record has yet to be read, so no list of the dark is complete.
	recalling atomic.Bool
	// standing are the ranges that the settings keep watched.
	standing  []skipplus.Range
	timeOfDay func() time.Time

	// These are under the node's mutex.
	kept []*keptRange
	// inventoried: there is an inventory, which stands in for the roster.
	inventoried bool
}

// setClock tells the ledger the time of day, and returns the time that it goes by.
func (n *Node) setClock() time.Time {
	now, ofDay := clock.Steady(), n.memory.timeOfDay()
	// A stall between the two readings would pass for a step of the clock.
	for clock.Steady().Sub(now) > maxReadingTakes {
		now, ofDay = clock.Steady(), n.memory.timeOfDay()
	}
	n.memory.ledger.SetClock(clock.Boot(), now, ofDay)
	return now
}

// ReadLedger lets read see what the node's watches have seen. All readers together get a quarter of the time.
func (n *Node) ReadLedger(read func(known *ledger.Ledger, now time.Time)) {
	m := &n.memory
	m.reading.Lock()
	// Running the core first lets it notice a pause, which makes its watches stale.
	n.call(func() {})
	n.turn(n.updateLedger)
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

// updateLedger gives the ledger the time and the roster, between ticks.
func (n *Node) updateLedger() {
	n.feedLedger(n.recording.Feed(n.now))
	n.setRecorderAlarm()
}

func (n *Node) feedLedger(feed *recorder.Feed) {
	if feed == nil {
		return
	}
	n.dateRegister()
	var unsearched []*Feed
	for f := range n.feeds.open {
		if feed.Trusted && f.synced && !f.searched {
			f.searched, unsearched = true, append(unsearched, f)
		}
	}
	m, now := &n.memory, clock.Steady()
	m.scribe.post(func() {
		var watches []*ledger.Watch
		for _, f := range unsearched {
			watches = append(watches, f.notes)
		}
		n.setClock()
		feed.Apply(m.ledger, watches, now)
	})
}

// beginTick does that part of a tick which needs the node's mutex.
func (n *Node) beginTick(tick recorder.Tick) {
	if tick.Feed != nil {
		n.feedLedger(tick.Feed)
		n.tendKept()
	}
	go n.endTick(tick)
}

func (n *Node) endTick(tick recorder.Tick) {
	m := &n.memory
	m.scribe.flush()
	if tick.Testify {
		for _, tell := range recorder.Testimony(m.ledger, clock.SteadyAt(0)) {
			n.call(func() { tell(n.now, n.core) })
		}
	}
	n.logSetAside()
	n.askAfterDoubted()
	empty := m.ledger.Empty()
	n.turn(func() { n.record(recorder.Ticked{InUse: len(n.feeds.open)+len(m.kept) > 0 || !empty}) })
}

// saveOutage is a save of the record that the recorder has not planned.
func (n *Node) saveOutage(last bool, change func()) error {
	n.mu.Lock() // The last comes after the last turn.
	save := n.recording.RecordSave()
	n.mu.Unlock()
	return n.saveRecord(save, last, change)
}

// saveRecord makes a change unless that is nil, and writes all that is new. With no data folder it only shares that.
func (n *Node) saveRecord(save recorder.RecordSave, last bool, change func()) error {
	d, m := n.disk, &n.memory
	if d == nil {
		n.shareUnsaved()
		if change != nil {
			change()
			n.shareUnsaved()
		}
		n.report(recorder.RecordSaved{Save: save})
		return nil
	}
	saved := recorder.RecordSaved{Save: save}
	err := d.write(func(*store.Folder) error {
		m.scribe.flush()
		doubtErr := n.followDoubt()
		before, wasFailing := d.record.History.Last(), d.health.Failing(store.OutageFile)
		u := d.record.Update(save, last, n.setClock, change)
		if d.record.History.Last() != before {
			d.wakeReaders()
		}
		n.logUnread(u.Unread)
		failure := d.health.Note(store.OutageFile, errors.Join(u.Err, doubtErr, u.HistoryErr))
		if failure != nil && !wasFailing {
			n.log.Warn("cannot save the outage picture", "error", failure)
		}
		saved, saved.Failed = u.RecordSaved, failure != nil
		return u.Err
	})
	var kept map[skipplus.Range]time.Time
	if saved.Replaced {
		n.log.Warn("the outage file has been changed from outside: keeping both what it has and what this run knows")
		kept = m.ledger.Kept()
	}
	n.turn(func() {
		n.takeUpKept(kept)
		if saved.Stored != nil {
			n.core.RetirementsStored(*saved.Stored)
		}
		n.record(saved)
	})
	return err
}

// timeOfDay is replaced in tests.
var timeOfDay = time.Now
