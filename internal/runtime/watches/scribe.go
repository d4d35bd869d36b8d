package watches

import (
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// scribe does the ledger's work, in order, for those who hold the driver's mutex. Clients can make that work long,
// and keep the ledger locked, and the protocol must wait for neither.
type scribe struct {
	// start runs a function beside its caller.
	start func(func())

	mu      sync.Mutex
	queue   []*entry
	running bool
	// working is held while entries are made.
	working sync.Mutex
}

// entry is a piece of work, or else an event of a feed.
type entry struct {
	work  func()
	feed  *Feed
	event *watch.Event
	at    time.Time
	// after and outage are what the ledger said to the event, once it has been entered.
	after  time.Time
	outage ledger.OutageID
}

// post has work done soon. It must not take the driver's mutex.
func (s *scribe) post(work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueue(&entry{work: work})
}

// note posts an event. What the core tells many watches of one gateway is entered once, for the newest.
func (s *scribe) note(f *Feed, event *watch.Event, at time.Time) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) > 0 {
		if last := s.queue[len(s.queue)-1]; last.feed != nil && sameNews(last.event, event) {
			if event.Kind == watch.Up && f.tag > last.feed.tag {
				last.feed = f
			}
			return last
		}
	}
	e := &entry{feed: f, event: new(*event), at: at}
	s.enqueue(e)
	return e
}

func sameNews(a, b *watch.Event) bool {
	return (a.Kind == watch.Up || a.Kind == watch.Suspect || a.Kind == watch.Down) && sameEvent(a, b)
}

func (s *scribe) enqueue(e *entry) {
	if s.queue = append(s.queue, e); !s.running {
		s.running = true
		s.start(s.run)
	}
}

func (s *scribe) run() {
	for running := true; running; {
		s.flush()
		s.mu.Lock()
		running = len(s.queue) > 0
		s.running = running
		s.mu.Unlock()
	}
}

// flush returns once all that has been posted is done. The caller must not hold the driver's mutex.
func (s *scribe) flush() {
	s.working.Lock()
	defer s.working.Unlock()
	s.mu.Lock()
	entries := s.queue
	s.queue = nil
	s.mu.Unlock()
	for _, e := range entries {
		if e.work != nil {
			e.work()
		} else {
			e.after, e.outage = e.feed.notes.Note(*e.event, e.at), e.feed.set.outageOf(e.event)
			e.event = nil // A down's entry waits with it for the reader.
		}
	}
}
