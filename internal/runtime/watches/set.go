// Package watches hands the events of a gateway's watches to their readers, and enters them in the outage list.
// The protocol waits for neither.
package watches

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

// Driver is the process that the gateway runs in.
type Driver interface {
	// Clock is the core's, and Steady converts it to the ledger's. Both may be called at any time.
	Clock() base.Time
	Steady(at base.Time) time.Time
	// Go has work done soon, outside any turn.
	Go(work func())

	// Turn runs work under the gateway's mutex. It does nothing, and returns false, once that has stopped.
	Turn(work func()) bool
	// Hold runs work under that mutex even before the start and after the stop. It may only read the core.
	Hold(work func())
	// TurnBegan returns when this one did, by Clock. The events of one turn share that.
	TurnBegan() base.Time
	// Drive makes calls that may give the core work, and Watch opens a watch there. Both need a turn.
	Drive(call func(base.Time, *gateway.Gateway))
	Watch(request watch.Request) error
}

// Set is a gateway's open watches. Its methods need a turn, unless they say otherwise.
type Set struct {
	driver Driver
	ledger *ledger.Ledger
	scribe scribe
	// open has the oldest first.
	open    []*Feed
	lastTag uint64
	backlog backlog
}

// NewSet returns one that is empty.
func NewSet(driver Driver, l *ledger.Ledger) *Set {
	return &Set{driver: driver, ledger: l, scribe: scribe{start: driver.Go}}
}

// Post has work on the ledger done soon, in order with the events. That must not take a turn.
func (s *Set) Post(work func()) { s.scribe.post(work) }

// Flush returns once all that has been posted is done. It is called outside a turn.
func (s *Set) Flush() { s.scribe.flush() }

// Len counts them.
func (s *Set) Len() int { return len(s.open) }

// Open returns one that has already ended if the core refuses it. Unless it has a reader, its events go only to the ledger.
func (s *Set) Open(ranges []skipplus.Range, hasReader bool) (*Feed, error) {
	s.lastTag++
	f := &Feed{set: s, tag: s.lastTag}
	if hasReader {
		f.Filled = make(chan struct{}, 1)
	}
	ranges = slices.Clone(ranges)
	s.Post(func() { f.notes = s.ledger.Open(ranges) })
	s.open = append(s.open, f)
	if err := s.driver.Watch(watch.Request{Tag: f.tag, Ranges: ranges, TakesLeases: !hasReader, Emit: f.add, Recount: s.recount, Silent: s.silent, Doubt: f.doubt}); err != nil {
		f.end(err)
	}
	return f, f.err
}

// TakeUnsearched returns those that have been synced since they were last returned.
func (s *Set) TakeUnsearched() (unsearched []*Feed) {
	for _, f := range s.open {
		if f.synced && !f.searched {
			f.searched, unsearched = true, append(unsearched, f)
		}
	}
	return unsearched
}

// Keep ends watches that have readers, until so many are left. The oldest go first: the newest may be the wide one
// that has made memory short, and whose list the whole fleet would have to give again.
func (s *Set) Keep(count int) {
	if len(s.open) <= count {
		return
	}
	read := slices.DeleteFunc(slices.Clone(s.open), func(f *Feed) bool { return f.Filled == nil })
	for _, f := range read[:max(len(read)-count, 0)] {
		f.end(errNoMemory)
	}
}

// EndAll is for a core that is going, and need not be told.
func (s *Set) EndAll() {
	for len(s.open) > 0 {
		s.open[0].end(ErrStopping)
	}
}

// CloseAll is for one that goes on.
func (s *Set) CloseAll() {
	for len(s.open) > 0 {
		s.open[0].CloseInTurn()
	}
}

func (s *Set) longest() *Feed {
	return slices.MaxFunc(s.open, func(a, b *Feed) int { return cmp.Compare(a.waiting.count, b.waiting.count) })
}

func (s *Set) now() time.Time { return s.driver.Steady(s.driver.Clock()) }

func (s *Set) call(call func(base.Time, *gateway.Gateway)) {
	s.driver.Turn(func() { s.driver.Drive(call) })
}

// outageOf is the scribe's, for an event that it has just entered. Only the ledger knows that an up is a return, or is too old, so it tells the core.
func (s *Set) outageOf(event *watch.Event) ledger.OutageID {
	if event.Kind != watch.Up && event.Kind != watch.Down {
		return ledger.OutageID{}
	}
	id, run := event.Gateway.ID, event.Run
	if event.HeardAgo > 0 && !s.ledger.IsLiving(id) {
		heardBy := s.driver.Clock() - event.HeardAgo
		s.driver.Go(func() { s.call(func(now base.Time, core *gateway.Gateway) { core.DoubtLease(now, id, heardBy) }) })
		return ledger.OutageID{}
	}
	outage, returns := s.ledger.OutageOf(id)
	if event.Kind == watch.Up && returns != event.Returns {
		s.driver.Go(func() { // The scribe must not wait for a turn.
			s.call(func(now base.Time, core *gateway.Gateway) { core.CountReturns(now, id, run, returns) })
		})
	}
	return outage
}

func (s *Set) recount(id skipplus.ID, run, returns uint32) {
	s.Post(func() { s.ledger.Recount(id, run, returns) })
}

func (s *Set) silent(id skipplus.ID, lasted base.Time) {
	now := s.now()
	s.Post(func() { s.ledger.NoteSilence(id, lasted, now) })
}
