package ledger

import (
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Watch tells the ledger what one watch sees.
type Watch struct {
	ledger *Ledger
	ranges []skipplus.Range
	// opened is the ledger's serial at the time.
	opened uint64
	synced bool
	// cause is why it is stale. It is empty while the first list fills.
	cause string
}

// Open notes a new watch. The caller must Close it.
func (l *Ledger) Open(ranges []skipplus.Range) *Watch {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	for _, r := range ranges {
		l.span(r).watches++
	}
	return &Watch{ledger: l, ranges: slices.Clone(ranges), opened: l.serial}
}

// Note takes in an event. For a down that was not witnessed, it returns a time at which the gateway still ran.
func (w *Watch) Note(event watch.Event, t time.Time) (after time.Time) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	switch id, now := event.Gateway.ID, l.advance(t); event.Kind {
	case watch.Up:
		l.noteUp(event, w.opened, now)
	case watch.Suspect:
		l.noteSuspect(id, now)
	case watch.Down:
		if event.Partitioned {
			l.noteCut(now)
		}
		if i, found := l.search(id); found {
			l.darken(l.members[i], causeOf(event.Reason), l.witnesses(id), now)
			return l.clock.history(l.members[i]).After
		}
	case watch.Stale:
		w.cause = event.Reason
		w.setSynced(false, now)
	case watch.Synced:
		if w.cause = ""; event.Partitioned {
			l.noteCut(now)
		} else {
			l.noteHeal(now)
		}
		w.catchUp(now)
		w.setSynced(true, now)
	}
	return time.Time{}
}

func (l *Ledger) noteCut(now instant) {
	if l.cutAt == 0 {
		l.cutAt = now
		l.file.renew()
	}
}

// noteHeal widens the dates of those that fell silent with the cut and are still dark: they may have run on beyond it.
func (l *Ledger) noteHeal(now instant) {
	if l.cutAt == 0 {
		return
	}
	for _, m := range l.members {
		if m.cause == silent && m.at >= l.cutAt.add(-noticeWithin) {
			l.recheck(m, now)
		}
	}
	l.cutAt = 0
	l.file.renew()
}

// catchUp takes in a complete list. Those that it lacks went while nobody watched,
// and those that were dark before may have come and gone again, unless another watch has vouched for them.
func (w *Watch) catchUp(now instant) {
	l := w.ledger
	var vouched []skipplus.Range
	for r, s := range l.spans {
		if s.vouching > 0 {
			vouched = append(vouched, r)
		}
	}
	for _, r := range w.ranges {
		for _, m := range l.within(r) {
			switch {
			case m.living() && m.listed < w.opened:
				l.darken(m, silent, false, now)
			case !m.living() && !holds(vouched, m.ID):
				l.recheck(m, now)
			}
		}
	}
}

func holds(ranges []skipplus.Range, id skipplus.ID) bool {
	return slices.ContainsFunc(ranges, func(r skipplus.Range) bool { return r.Contains(id) })
}

func (w *Watch) setSynced(synced bool, now instant) {
	if w.synced == synced {
		return
	}
	w.synced = synced
	for _, r := range w.ranges {
		s := w.ledger.spans[r]
		switch {
		case !synced:
			s.vouching--
		case s.vouching == 0:
			s.vouching = 1
			if s.resume(now); w.ledger.cutAt == 0 {
				s.until = now
			}
		default:
			s.vouching++
		}
		if s.vouching == 0 {
			s.savedAt, s.searched = 0, false
		}
	}
}

// Close notes the end of the watch.
func (w *Watch) Close(now time.Time) {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	w.setSynced(false, w.ledger.advance(now))
	for _, r := range w.ranges {
		w.ledger.spans[r].watches--
	}
}

// Search compares a complete list with the ids that the fleet expects, once after each break in it.
// Those that no watch has seen were dark before.
func (w *Watch) Search(expected func(skipplus.Range) iter.Seq[skipplus.ID], now time.Time) {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	for _, r := range w.ranges {
		if s := w.ledger.spans[r]; w.synced && !s.searched {
			s.searched = true
			w.ledger.expect(expected(r), instantOf(now))
		}
	}
}

// Synced reports whether the watch vouches for its list.
func (w *Watch) Synced() bool {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	return w.synced
}
