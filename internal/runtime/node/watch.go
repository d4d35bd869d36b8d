package node

import (
	"errors"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const (
	// MaxUnread is how long events may wait for their reader.
	MaxUnread = 30 * time.Second
	// maxBacklog bounds the events that wait for all readers together. It holds the widest range twice.
	maxBacklog = 2 * watch.MaxMembers
)

// The ends of a Feed.
var (
	ErrSlowReader = errors.New("the watch was cut off, as its events were not read in time")
	ErrStopping   = errors.New(string(gateway.ReasonStopping))
)

// Event is one of the core's, with the time of day.
type Event struct {
	watch.Event
	Time time.Time
}

// Feed hands a watch's events from under the node's mutex to a reader.
type Feed struct {
	node   *Node
	tag    uint64
	ranges []skipplus.Range
	// Filled signals that Take has something to give.
	Filled chan struct{}

	// The rest is under the node's mutex.
	waiting []Event
	since   gateway.Time
	err     error
}

// feeds are the open ones.
type feeds struct {
	open    map[*Feed]bool
	lastTag uint64
	backlog int
	dark    darkness
}

// Watch opens a watch. The caller must Close it.
func (n *Node) Watch(ranges []skipplus.Range) (*Feed, error) {
	f, err := &Feed{node: n, ranges: slices.Clone(ranges), Filled: make(chan struct{}, 1)}, ErrStopping
	n.call(func() {
		n.feeds.lastTag++
		f.tag = n.feeds.lastTag
		n.feeds.open[f] = true
		if err = n.core.Watch(n.now, watch.Request{Tag: f.tag, Ranges: ranges, Emit: f.add}); err != nil {
			f.end(err)
		}
	})
	return f, err
}

func (f *Feed) add(event watch.Event) {
	all, now := &f.node.feeds, f.node.now
	if len(f.waiting) == 0 {
		f.since = now
	}
	if now-f.since > MaxUnread {
		f.end(ErrSlowReader)
	} else if all.backlog >= maxBacklog {
		all.longest().end(ErrSlowReader)
	}
	if f.err == nil {
		all.dark.note(event, now)
		f.waiting, all.backlog = append(f.waiting, Event{event, time.Now()}), all.backlog+1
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
		f.node.feeds.backlog -= len(f.waiting)
		f.waiting, f.err = nil, err
		delete(f.node.feeds.open, f)
		f.node.feeds.forgetUnwatched()
		f.signal()
	}
}

func (all *feeds) endAll() {
	for f := range all.open {
		f.end(ErrStopping)
	}
}

// Take returns the events that wait, or why there will be no more.
func (f *Feed) Take() (events []Event, err error) {
	f.node.mu.Lock()
	defer f.node.mu.Unlock()
	events, f.waiting = f.waiting, nil
	f.node.feeds.backlog -= len(events)
	return events, f.err
}

// Close ends the watch.
func (f *Feed) Close() {
	f.node.call(func() {
		f.end(ErrStopping)
		f.node.core.Unwatch(f.node.now, f.tag)
	})
}
