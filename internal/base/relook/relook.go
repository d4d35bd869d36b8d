// Package relook looks a gateway up once more when its held down event is due.
//
// A fade that is too short to make a watch stale can swallow the news of a return, and looks just like an idle link.
// So silence alone does not show that a gateway is still gone.
package relook

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// Patience is how long a lookup is waited for. It outlasts a fade.
	Patience = 4 * time.Second
	// tooLate is when none begins any more: the watch has been stale since, or its reader is behind.
	tooLate = 2500 * time.Millisecond
	// One that was found is looked up every foundEvery, until its watch has it up.
	foundEvery = time.Second
	// Up to maxUnderWay lookups take little from other requests.
	maxUnderWay = 32
)

// Looks are the lookups of one directory, which its watches share. The zero value is ready.
type Looks struct {
	mu       sync.Mutex
	byID     map[uint64]look
	underWay int
	// surprisedAt is when a lookup last found another gateway that was due, and sweptAt when the old ones were last dropped.
	surprisedAt, sweptAt time.Time
}

// look is the latest lookup of an id. foundAt is when one last found it, or zero.
type look struct {
	began, foundAt time.Time
	ended          bool
}

// Source is one watch, as the holder of its downs needs it. It is for that watch's goroutine.
type Source struct {
	Looks *Looks
	// Now is the clock of the events' steady times.
	Now func() time.Time
	// Finds reports whether a lookup finds a gateway before the context ends.
	Finds func(ctx context.Context, id uint64) bool
	alarm *time.Timer
	// queuedAt is when one of its downs last had to wait for a turn.
	queuedAt time.Time
}

// Alarm tells the watch to yield an extra heartbeat. Call it anew for each wait.
func (s *Source) Alarm() <-chan time.Time {
	if s.alarm == nil {
		return nil
	}
	return s.alarm.C
}

// WakeIn sets the alarm.
func (s *Source) WakeIn(wait time.Duration) {
	if s.alarm == nil {
		s.alarm = time.NewTimer(wait)
	}
	s.alarm.Reset(wait)
}

// Gone reports whether a down that was due at a time may come out. If not, ask again soon.
func (s *Source) Gone(id uint64, dueAt time.Time) bool {
	l, now := s.Looks, s.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	last, known := l.byID[id]
	found := known && !last.foundAt.Before(dueAt)
	if found {
		dueAt = last.foundAt.Add(foundEvery)
	}
	late := now.Sub(dueAt)
	queued := now.Sub(s.queuedAt) <= tooLate
	switch {
	case queued && !found && late > Patience && now.Sub(l.surprisedAt) > Patience:
		// In a crowd it rests on the watch, once that has had time for news that a fade swallowed, and lookups have stopped proving it wrong.
		return true
	case known && !last.began.Before(dueAt):
		return last.ended
	case late < 0:
		return false
	case late > tooLate && !queued:
		return true
	case known && !last.ended:
		return false
	case l.underWay >= maxUnderWay:
		s.queuedAt = now
		return false
	}
	l.sweep(now)
	l.byID[id] = look{began: now, foundAt: last.foundAt}
	l.underWay++
	go s.look(id, found)
	return false
}

func (s *Source) look(id uint64, foundBefore bool) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	found := s.Finds(ctx, id)
	l := s.Looks
	l.mu.Lock()
	defer l.mu.Unlock()
	this := l.byID[id]
	if this.ended = true; found {
		this.foundAt = s.Now()
	}
	if found && !foundBefore {
		l.surprisedAt = this.foundAt
	}
	l.byID[id] = this
	l.underWay--
}

// sweep drops the lookups that no down can be waiting for.
func (l *Looks) sweep(now time.Time) {
	const keep = 2 * Patience
	if l.byID == nil {
		l.byID = map[uint64]look{}
	}
	if now.Sub(l.sweptAt) > keep {
		l.sweptAt = now
		maps.DeleteFunc(l.byID, func(_ uint64, old look) bool { return old.ended && now.Sub(old.began) > keep })
	}
}
