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
	// Patience is how long a watch may take over news that a fade has swallowed, once its link works.
	Patience = 4 * time.Second
	// longestWait is for a lookup that settles nothing. No synced watch is further out of date, so then its silence will do.
	longestWait = 30 * time.Second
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
	// settledFrom is when the latest lookup began that has settled anything.
	settledFrom time.Time
	crowd       crowd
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
	// Finds reports whether a lookup finds a gateway. It goes on until that is found or denied, or the context ends.
	Finds func(ctx context.Context, id uint64) bool
	// Lists, if set, returns the first page of a range, and whether that is complete.
	Lists func(ctx context.Context, from, to uint64, limit int) (Page, bool)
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
	case !found && (l.crowd.denies(id, dueAt) || queued && l.trustsWatch(dueAt, now)):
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
		s.enlist(id, now)
		return false
	}
	l.sweep(now)
	l.byID[id] = look{began: now, foundAt: last.foundAt}
	l.underWay++
	go s.look(id, found)
	return false
}

// trustsWatch reports whether a down that has had no turn may rest on the watch. That has had time for late news,
// and lookups are being answered, and have stopped proving it wrong.
func (l *Looks) trustsWatch(dueAt, now time.Time) bool {
	late := now.Sub(dueAt)
	return late > Patience && now.Sub(l.surprisedAt) > Patience && (!l.settledFrom.Before(dueAt) || late > longestWait)
}

func (s *Source) look(id uint64, foundBefore bool) {
	ctx, cancel := context.WithTimeout(context.Background(), longestWait)
	defer cancel()
	found := s.Finds(ctx, id)
	l := s.Looks
	l.mu.Lock()
	defer l.mu.Unlock()
	this := l.byID[id]
	if this.ended = true; found {
		this.foundAt = s.Now()
	}
	if ctx.Err() == nil && this.began.After(l.settledFrom) {
		l.settledFrom = this.began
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
