package watches

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

const (
	// MaxUnread is how long events may wait for their reader.
	MaxUnread = 30 * time.Second
	// maxBacklog bounds the different events that wait for all readers together, and their stretches. It holds the widest range twice.
	maxBacklog = 2 * watch.MaxMembers
	// maxTaken is how many a reader gets at a time. Those are in no backlog, however long it keeps them.
	maxTaken = 8
)

// The ends of a Feed.
var (
	ErrSlowReader = directory.ErrSlowReader
	errNoMemory   = fmt.Errorf("%w: what it watches leaves no memory for more", watch.ErrTooMany)
	ErrStopping   = errors.New(string(search.ReasonStopping))
)

// Event is one of the core's, with the time of day.
type Event struct {
	watch.Event
	// These are Unix milliseconds. After is set for a down that was not witnessed: the gateway still ran then.
	Time, After int64
	// Outage is the one that a down begins, or an up ends.
	Outage   ledger.OutageID
	queuedAt base.Time
}

// Overdue reports whether the event has waited too long for its reader.
func (e *Event) Overdue() bool { return clock.Now()-e.queuedAt > MaxUnread }

// Steady returns when the event was queued, by a clock that nobody sets.
func (e *Event) Steady() time.Time { return clock.SteadyAt(e.queuedAt) }

// Feed hands a watch's events from under the driver's mutex to a reader.
type Feed struct {
	set *Set
	tag uint64
	// notes is set by the scribe.
	notes *ledger.Watch
	// Filled signals that Take has something to give. It is nil if there is no reader.
	Filled chan struct{}

	// The rest is under the driver's mutex.
	waiting queue
	err     error
	// searched: since it was last synced, its list has been compared with the roster.
	synced, searched bool
	// toldDown: an up may end an outage that it has told of. The ups of a first list need not wait for the ledger.
	// tookDown is the same as far as its reader has come, since another reader may have had an up dated.
	toldDown, tookDown bool
}

func (f *Feed) add(event watch.Event) {
	if f.err != nil {
		return
	}
	all, queuedAt, now := f.set, f.set.driver.TurnBegan(), f.set.now()
	said, at := all.backlog.newsOf(event), moment{time: all.ledger.TimeOfDay(now).UnixMilli(), queuedAt: queuedAt}
	noted := all.scribe.note(f, &event, now)
	switch event.Kind {
	case watch.Down:
		at.dating, f.toldDown = noted, true
	case watch.Up:
		if f.toldDown {
			at.dating = noted
		}
	case watch.Stale, watch.Synced:
		f.synced, f.searched = event.Kind == watch.Synced, false
	default:
	}
	if f.Filled == nil {
		return
	}
	if f.waiting.count > 0 && queuedAt-f.waiting.oldest().queuedAt > MaxUnread {
		f.end(ErrSlowReader)
	} else if all.backlog.full() {
		all.longest().end(ErrSlowReader)
	}
	if f.err != nil {
		return
	}
	all.backlog.push(&f.waiting, said, at)
	if len(all.open) > 1 {
		all.backlog.offer(said)
	}
	f.signal()
}

func (f *Feed) doubt(doubt watch.Doubt) {
	if f.err == nil {
		f.set.Post(func() { f.notes.Doubt(doubt) })
	}
}

func (f *Feed) signal() {
	select {
	case f.Filled <- struct{}{}:
	default:
	}
}

// end drops the events that wait: after a gap, the rest would only mislead.
func (f *Feed) end(err error) {
	if f.err == nil {
		for f.waiting.count > 0 {
			f.set.backlog.pop(&f.waiting)
		}
		f.err = err
		f.set.open = slices.DeleteFunc(f.set.open, func(other *Feed) bool { return other == f })
		now := f.set.now()
		f.set.Post(func() { f.notes.Close(now) })
		f.signal()
	}
}

// Take returns the first few events that wait, or why there will be no more. Filled signals again if any are left.
func (f *Feed) Take() (events []Event, err error) {
	taken, err := f.dequeue()
	if slices.ContainsFunc(taken, func(e queued) bool { return e.dating != nil }) {
		f.set.Flush()
	}
	events = make([]Event, len(taken))
	for i, e := range taken {
		events[i] = Event{Event: e.event(), Time: e.time, queuedAt: e.queuedAt}
		if e.dating == nil {
			continue
		}
		events[i].Outage = e.dating.outage
		if !e.dating.after.IsZero() {
			events[i].After = e.dating.after.UnixMilli()
		}
	}
	return events, err
}

// CatchUp returns a time, as [Event.Steady] does, up to which every event has been taken if the next Take has none.
func (f *Feed) CatchUp() time.Time {
	now := f.set.now()
	// Running the core lets it notice a pause, which makes its watches stale.
	f.set.call(func(base.Time, *gateway.Gateway) {})
	return now
}

func (f *Feed) dequeue() (taken []queued, err error) {
	f.set.driver.Hold(func() {
		taken, err = make([]queued, min(f.waiting.count, maxTaken)), f.err
		for i := range taken {
			taken[i] = f.set.backlog.pop(&f.waiting)
			if f.tookDown = f.tookDown || taken[i].gist.Value().Kind == watch.Down; !f.tookDown && taken[i].dating != nil {
				taken[i].moment = &moment{time: taken[i].time, queuedAt: taken[i].queuedAt}
			}
		}
		if f.waiting.count > 0 {
			f.signal()
		}
	})
	return taken, err
}

// Close ends the watch.
func (f *Feed) Close() { f.set.driver.Turn(f.CloseInTurn) }

// CloseInTurn is Close for one who has the turn.
func (f *Feed) CloseInTurn() {
	f.end(ErrStopping)
	f.set.driver.Drive(func(now base.Time, core *gateway.Gateway) { core.Unwatch(now, f.tag) })
}

// Err returns, in a turn, why it has ended.
func (f *Feed) Err() error { return f.err }

// Synced reports, in a turn, whether its list is whole and live.
func (f *Feed) Synced() bool { return f.synced }

// Notes returns the ledger's side of it, in posted work or after [Set.Flush].
func (f *Feed) Notes() *ledger.Watch { return f.notes }
