package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

const (
	// MaxUnread is how long events may wait for their reader.
	MaxUnread = 30 * time.Second
	// maxBacklog bounds the events that wait for all readers together. It holds the widest range twice.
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

// Feed hands a watch's events from under the node's mutex to a reader.
type Feed struct {
	node *Node
	tag  uint64
	// notes is set by the scribe.
	notes *ledger.Watch
	// Filled signals that Take has something to give. It is nil if there is no reader.
	Filled chan struct{}

	// The rest is under the node's mutex.
	waiting []queued
	err     error
	// searched: since it was last synced, its list has been compared with the roster.
	synced, searched bool
	// toldDown: an up may end an outage that it has told of. The ups of a first list need not wait for the ledger.
	toldDown bool
}

// feeds are the open ones.
type feeds struct {
	open    map[*Feed]bool
	lastTag uint64
	backlog backlog
}

// Watch opens a watch. The caller must Close it.
func (n *Node) Watch(ranges []skipplus.Range) (f *Feed, err error) {
	err = ErrStopping
	n.memory.scribe.flush() // So watches cannot be opened faster than the ledger takes them.
	n.setClock()
	n.turn(func() {
		if n.rejoin == nil { // Otherwise it has said goodbye.
			f = n.openFeed(ranges, make(chan struct{}, 1))
			err = f.err
		}
	})
	return f, err
}

// openFeed returns one that has already ended if the core refuses it.
func (n *Node) openFeed(ranges []skipplus.Range, filled chan struct{}) *Feed {
	n.feeds.lastTag++
	f := &Feed{node: n, tag: n.feeds.lastTag, Filled: filled}
	ranges = slices.Clone(ranges)
	n.memory.scribe.post(func() { f.notes = n.memory.ledger.Open(ranges) })
	n.feeds.open[f] = true
	n.record(recorder.ListChanged{})
	n.stir()
	if err := n.role.Watch(n.now, watch.Request{Tag: f.tag, Ranges: ranges, Emit: f.add, Recount: n.recount}); err != nil {
		f.end(err)
	}
	return f
}

func (f *Feed) add(event watch.Event) {
	if f.err != nil {
		return
	}
	all, now := &f.node.feeds, clock.Steady()
	said, at := all.backlog.newsOf(event), moment{time: f.node.memory.ledger.TimeOfDay(now).UnixMilli(), queuedAt: f.node.now}
	switch noted := f.node.memory.scribe.note(f, &event, now); event.Kind {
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
	if len(f.waiting) > 0 && f.node.now-f.waiting[0].queuedAt > MaxUnread {
		f.end(ErrSlowReader)
	} else if all.backlog.count >= maxBacklog {
		all.longest().end(ErrSlowReader)
	}
	if f.err == nil {
		f.waiting = append(f.waiting, all.backlog.hold(said, at))
		f.signal()
	}
}

func (all *feeds) longest() (longest *Feed) {
	for f := range all.open {
		if longest == nil || len(f.waiting) > len(longest.waiting) {
			longest = f
		}
	}
	return longest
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
		f.node.feeds.backlog.release(f.waiting)
		f.waiting, f.err = nil, err
		delete(f.node.feeds.open, f)
		now := clock.Steady()
		f.node.memory.scribe.post(func() { f.notes.Close(now) })
		f.signal()
	}
}

// KeepWatches ends watches that have readers, until so many are left. The oldest go first: the newest may be the wide one
// that has made memory short, and whose list the whole fleet would have to give again.
func (n *Node) KeepWatches(count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.feeds.open) <= count {
		return
	}
	read := slices.DeleteFunc(slices.Collect(maps.Keys(n.feeds.open)), func(f *Feed) bool { return f.Filled == nil })
	slices.SortFunc(read, func(a, b *Feed) int { return cmp.Compare(a.tag, b.tag) })
	for _, f := range read[:max(len(read)-count, 0)] {
		f.end(errNoMemory)
	}
}

func (all *feeds) endAll() {
	for f := range all.open {
		f.end(ErrStopping)
	}
}

// Take returns the first few events that wait, or why there will be no more. Filled signals again if any are left.
func (f *Feed) Take() (events []Event, err error) {
	taken, err := f.dequeue()
	if slices.ContainsFunc(taken, func(e queued) bool { return e.dating != nil }) {
		f.node.memory.scribe.flush()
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

func (f *Feed) dequeue() (taken []queued, err error) {
	f.node.mu.Lock()
	defer f.node.mu.Unlock()
	first := f.waiting[:min(len(f.waiting), maxTaken)]
	taken = slices.Clone(first)
	f.node.feeds.backlog.release(first)
	if f.waiting = f.waiting[len(first):]; len(f.waiting) > 0 {
		f.signal()
	} else {
		f.waiting = nil
	}
	return taken, f.err
}

// CatchUp returns a time, as [Event.Steady] does, up to which every event has been taken if the next Take has none.
func (f *Feed) CatchUp() time.Time {
	now := clock.Steady()
	// Running the core lets it notice a pause, which makes its watches stale.
	f.node.call(func() {})
	return now
}

// Close ends the watch.
func (f *Feed) Close() { f.node.turn(f.close) }

func (f *Feed) close() {
	f.end(ErrStopping)
	f.node.stir()
	f.node.core.Unwatch(f.node.now, f.tag)
}
