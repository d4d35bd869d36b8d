package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const (
	// noticeWithin is how long a watch may go on vouching for the dead, after its own link has failed, or before it knows that it is cut off.
	noticeWithin = 30 * time.Second
	// TickEvery is how often Tick is to be called while a watch is open. A pause of minPause is taken for sleep.
	TickEvery, minPause = time.Second, 5 * time.Second
	// maxSpans is far above what is open in practice. Forgetting a closed one only widens dates.
	maxSpans = 4 * watch.MaxRanges
)

// span is a range that is, or was, watched.
type span struct {
	// watches counts the open ones, and vouching those of them that are synced.
	watches, vouching int
	// It was vouched for without a break from since to until, and before that up to earlier.
	since, until, earlier instant
	// searched: in that time it was searched for those that were dark before.
	searched bool
	// keptUntil is for how long the gateway watches it with no reader.
	keptUntil instant
	// savedAt is when the file last got it, or zero if it is due.
	savedAt instant
}

// clock tells a process that has been running from one that was paused. A watch that wakes cannot say for how long it slept.
type clock struct{ now, wokeAt instant }

func (c *clock) justWoke() bool { return c.wokeAt != 0 && c.now.since(c.wokeAt).Abs() < noticeWithin }

// Tick notes that the gateway is running.
func (l *Ledger) Tick(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
}

func (l *Ledger) advance(t time.Time) instant {
	c, now := &l.clock, instantOf(t)
	if now.since(c.now).Abs() < TickEvery/2 {
		return now
	}
	slept := now.since(c.now) > minPause
	for _, s := range l.spans {
		if slept && s.vouching > 0 {
			c.wokeAt, s.earlier, s.since = now, s.until, now
		}
	}
	c.now = now
	for _, s := range l.spans {
		if s.vouching > 0 && !c.justWoke() && l.cutAt == 0 {
			s.until = now
		}
	}
	return now
}

func (l *Ledger) watchedUntil(id skipplus.ID) (until instant) {
	for r, s := range l.spans {
		if r.Contains(id) {
			until = max(until, s.until)
		}
	}
	return until
}

// vouchedSince returns the span that has vouched for all of a range the longest, if any does.
func (l *Ledger) vouchedSince(ids skipplus.Range) (oldest *span) {
	for r, s := range l.spans {
		if s.vouching > 0 && Covers(r, ids) && (oldest == nil || s.since < oldest.since) {
			oldest = s
		}
	}
	return oldest
}

// Covers reports whether a range holds all of another.
func Covers(outer, inner skipplus.Range) bool {
	return outer.From <= inner.From && inner.To <= outer.To
}

func (l *Ledger) span(r skipplus.Range) *span {
	if l.spans[r] == nil {
		l.forgetSpans()
		l.spans[r] = &span{}
	}
	return l.spans[r]
}

// forgetSpans drops the older half of the closed ones, if there are too many.
func (l *Ledger) forgetSpans() {
	if len(l.spans) < maxSpans || len(l.spans)%(maxSpans/4) != 0 {
		return
	}
	closed := slices.DeleteFunc(slices.Collect(maps.Keys(l.spans)), func(r skipplus.Range) bool {
		return l.spans[r].watches > 0 || l.spans[r].keptUntil != 0
	})
	slices.SortFunc(closed, func(a, b skipplus.Range) int { return cmp.Compare(l.spans[a].until, l.spans[b].until) })
	for _, r := range closed[:len(closed)/2] {
		delete(l.spans, r)
	}
}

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
		l.noteUp(event, now)
	case watch.Suspect:
		l.noteSuspect(id, now)
	case watch.Down:
		if event.Partitioned {
			l.noteCut(now)
		}
		if i, found := l.search(id); found {
			l.darken(l.members[i], event.Reason, l.vouchedSince(skipplus.Prefix(id, 64)) != nil && !l.clock.justWoke(), now)
			return l.members[i].after()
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
		w.darkenUnlisted(now)
		w.setSynced(true, now)
	}
	return time.Time{}
}

func (l *Ledger) noteCut(now instant) {
	if l.cutAt == 0 {
		l.cutAt, l.file.rewrite, l.file.due = now, true, true
	}
}

// noteHeal widens the dates of those that fell silent with the cut and are still dark: they may have run on beyond it.
func (l *Ledger) noteHeal(now instant) {
	if l.cutAt == 0 {
		return
	}
	for _, m := range l.members {
		if m.state == Dark && m.reason == watch.ReasonSilent && m.at >= l.cutAt.add(-noticeWithin) {
			m.at, m.witnessed = now, false
			l.touch(m)
		}
	}
	l.cutAt, l.file.rewrite, l.file.due = 0, true, true
}

// darkenUnlisted finds those that went while nobody watched: the list is complete without them.
func (w *Watch) darkenUnlisted(now instant) {
	for _, r := range w.ranges {
		for _, m := range w.ledger.within(r) {
			if m.listed < w.opened {
				w.ledger.darken(m, watch.ReasonSilent, false, now)
			}
		}
	}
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
			if s.vouching, s.earlier, s.since = 1, s.until, now; w.ledger.cutAt == 0 {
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

// Keep notes until when a range is to be watched with no reader, so that a later run can go on. The zero time ends that.
func (l *Ledger) Keep(r skipplus.Range, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.span(r)
	if s.keptUntil == 0 || until.IsZero() {
		s.savedAt = 0
	}
	s.keptUntil = max(instantOf(until), 0)
}

// Kept returns the ranges and times that Keep was given.
func (l *Ledger) Kept() map[skipplus.Range]time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := map[skipplus.Range]time.Time{}
	for r, s := range l.spans {
		if s.keptUntil != 0 {
			kept[r] = s.keptUntil.time()
		}
	}
	return kept
}
