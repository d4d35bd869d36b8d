package ledger

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Watch tells the ledger what one watch sees.
type Watch struct {
	ledger *Ledger
	ids    rangeSet
	// spanned are those of its ranges that have a span.
	spanned []skipplus.Range
	// opened is the ledger's serial at the time.
	opened uint64
	// marked: its last list was of the small side of a cut. apart: it lacks a fleet that is heard, and has not merged.
	synced, marked, apart bool
	// doubting: it is stale, and has named the ids in doubt since it was synced.
	doubting bool
	// leaves, with apart, are all that it may lack.
	leaves watch.IDSet
	// cause is why it is stale. It is empty while the first list fills.
	cause string
	// alarmAt is when it went stale, if that was only since a mark came.
	alarmAt instant
}

// Open notes a new watch. The caller must Close it.
func (l *Ledger) Open(ranges []skipplus.Range) *Watch {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	w := &Watch{ledger: l, ids: unionOf(ranges), opened: l.serial}
	for _, r := range ranges {
		// A picture has one range, and always needs its span.
		if s := l.spans[r]; s == nil || s.watches == 0 {
			if l.openSpans >= maxSpans && len(ranges) > 1 {
				continue
			}
			l.openSpans++
		}
		l.span(r).watches++
		w.spanned = append(w.spanned, r)
	}
	return w
}

// Note takes in an event. For a down that was not witnessed, it returns a time at which the gateway still ran.
func (w *Watch) Note(event watch.Event, t time.Time) (after time.Time) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if event.Partitioned {
		defer l.chronicle.markDowns(event.Leaves)()
	}
	switch id, now := event.Gateway.ID, l.advance(t); event.Kind {
	case watch.Up:
		w.noteUp(event, now)
	case watch.Suspect:
		w.noteSuspect(id, now.add(-event.Missed.Duration()))
	case watch.Down:
		if event.Partitioned && event.Leaves == nil {
			l.noteCut(now)
		}
		if i, found := l.search(id); found {
			if m := l.members[i]; m.living() {
				l.darken(m, loss{causeOf(event.Reason), w.witnesses(id), event.SilentFor, event.Missed}, now)
			}
			return l.clock.history(l.members[i]).After
		}
	case watch.Stale:
		if w.cause = event.Reason; w.cause != watch.ReasonReach {
			w.alarmAt = 0
		} else if w.synced && !w.marked {
			w.alarmAt = now
		}
		w.setSynced(false, now)
	case watch.Synced:
		if w.cause, w.marked = "", event.Partitioned && !event.Apart; w.marked {
			l.noteCut(now)
		} else {
			l.noteReach(w.brieflyAlarmed(now), now)
		}
		if w.apart != event.Apart || w.leaves != event.Leaves {
			w.setSynced(false, now)
			w.apart, w.leaves = event.Apart, event.Leaves
		}
		w.doubtWhatItLacks()
		w.catchUp(&event, now)
		w.setSynced(true, now)
		w.setDoubting(false)
		l.widenAcrossHeals(now)
	}
	return time.Time{}
}

func (w *Watch) brieflyAlarmed(now instant) bool {
	return now < w.alarmAt.add(briefMark) && w.ledger.sleep.wokeAt < w.alarmAt
}

// catchUp takes in a complete list. Those that it lacks went while nobody watched,
// and those that were dark before may have come and gone again, unless a watch has kept them in sight.
func (w *Watch) catchUp(synced *watch.Event, now instant) {
	l := w.ledger
	seen, listened := l.inSight(), w.brieflyAlarmed(now)
	for _, r := range w.ids {
		for _, m := range l.within(r) {
			switch {
			case synced.Unheard.Has(m.ID):
			case m.living() && m.listed < w.opened:
				l.darken(m, loss{why: silent, silentFor: l.mayBeSilentFor(m, synced.Leases, now)}, now)
			case !m.living() && !seen.has(m.ID) && !listened:
				l.recheck(m, now)
			}
		}
	}
}

// mayBeSilentFor is zero but for a leaf. That may have been dark for a whole lease when it was last watched.
func (l *Ledger) mayBeSilentFor(m *member, leases watch.Leases, now instant) time.Duration {
	if leases == nil || leases.LongestLease(m.ID) == 0 {
		return 0
	}
	until := l.watchedUntil(m.ID)
	if m.phase == suspect { // An earlier run's lease can keep it one for longer than its own.
		until = min(until, m.at)
	}
	return now.since(max(until, m.aliveAt)) + leases.LongestLease(m.ID) + NoticeWithin
}

func (w *Watch) setSynced(synced bool, now instant) {
	if w.synced == synced {
		return
	}
	step := -1
	if w.synced = synced; synced {
		step = 1
	}
	for _, r := range w.spanned {
		s := w.ledger.spans[r]
		if s.vouching += step; w.apart {
			s.apart += step
		}
		if w.leaves != nil {
			s.followLeaves(w.leaves, step)
		}
		if synced && s.vouching == 1 {
			if w.ledger.resume(r, s, now); w.ledger.seesAll(s) {
				s.until = now
			}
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
	w.setDoubting(false)
	for _, r := range w.spanned {
		s := w.ledger.spans[r]
		if s.watches--; s.watches == 0 {
			w.ledger.openSpans--
		}
	}
}
