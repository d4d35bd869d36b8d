package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

const (
	// TickEvery is how often Tick is to be called while a watch is open. A pause of minPause is taken for sleep.
	TickEvery, minPause = time.Second, 5 * time.Second
	// maxSpans is far above what is open in practice. A range that gets none, or whose closed one is forgotten, only has wider dates, and is not vouched for.
	maxSpans = 4 * watch.MaxRanges
	// maxGaps are kept for each. Beyond that the oldest two are joined, so that no gap is forgotten.
	maxGaps = 8
)

// span is a range that is, or was, watched.
type span struct {
	// watches counts the open ones, vouching those of them that are synced, and apart those of these that lack another fleet.
	watches, vouching, apart int
	// Of those, lackingLeaves lack only some of these leaves.
	lackingLeaves int
	leaves        watch.IDSet
	// It was vouched for without a break from since to until. Gaps are the breaks before that, oldest first.
	since, until instant
	gaps         []gap
	sight        sight
	// searched: in that time it was searched for those that were dark before.
	searched bool
	// keptUntil is for how long the gateway watches it with no reader, and savedKeptUntil what the file says of that.
	keptUntil, savedKeptUntil instant
	// savedAt is when the file last got it, or zero if it is due.
	savedAt instant
}

// gap is a time in which a range was not vouched for. Its start is zero if no earlier watching is known of.
type gap struct{ from, to instant }

// seesAll reports whether a watch vouches for a span with no mark.
func (l *Ledger) seesAll(s *span) bool { return s.vouching > s.apart && l.cutAt == 0 }

// marks reports whether gateways of a range may be running out of reach.
func (l *Ledger) marks(ids skipplus.Range) (marked bool) {
	for r, s := range l.spans {
		if s.vouching > 0 && Covers(r, ids) {
			if marked = !l.seesAll(s) && s.mayLackSome(ids); !marked {
				break
			}
		}
	}
	return marked || l.cutAt != 0
}

// followLeaves counts a watch that lacks only leaves in, or out. The newest list of those has the most.
func (s *span) followLeaves(leaves watch.IDSet, step int) {
	if s.lackingLeaves += step; step > 0 {
		s.leaves = leaves
	}
}

// mayLackSome is for a span whose watches are all marked.
func (s *span) mayLackSome(ids skipplus.Range) bool {
	return s.lackingLeaves == 0 || hasSome(s.leaves, ids)
}

func hasSome(set watch.IDSet, ids skipplus.Range) bool {
	for range set.Within(ids) {
		return true
	}
	return false
}

// resume notes the end of a break.
func (l *Ledger) resume(r skipplus.Range, s *span, now instant) {
	l.enterGap(r, s, now)
	s.since, s.savedAt = now, 0
	if last := len(s.gaps) - 1; last >= 0 && l.clock.unixMilli(s.until) < l.clock.unixMilli(s.gaps[last].to) {
		s.gaps[last].to = now
	} else {
		s.addGap(gap{s.until, now})
	}
}

func (s *span) addGap(g gap) {
	if s.gaps = append(s.gaps, g); len(s.gaps) > maxGaps {
		s.gaps[1].from = s.gaps[0].from
		s.gaps = slices.Delete(s.gaps, 0, 1)
	}
}

// sleep tells a process that has been running from one that was paused. A watch that wakes cannot say for how long it slept.
type sleep struct{ now, wokeAt instant }

func (s *sleep) justWoke() bool { return s.wokeAt != 0 && s.now.since(s.wokeAt) < NoticeWithin }

// Tick notes that the gateway is running.
func (l *Ledger) Tick(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.widenAcrossHeals(l.advance(now))
	l.followReturns(instantOf(now))
}

func (l *Ledger) advance(t time.Time) instant {
	c, now := &l.sleep, instantOf(t)
	if now < c.now.add(TickEvery/2) {
		return now
	}
	slept := now > c.now.add(minPause)
	for r, s := range l.spans {
		if slept {
			l.wake(r, s, now)
		}
	}
	c.now = now
	for _, s := range l.spans {
		if l.seesAll(s) && !c.justWoke() {
			s.until = now
		}
	}
	return now
}

// wake follows a time in which the watches of a span may have stood still.
func (l *Ledger) wake(r skipplus.Range, s *span, now instant) {
	s.sight.loseAll()
	if s.vouching > 0 {
		l.resume(r, s, now)
		l.sleep.wokeAt = now
	}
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

// unwatched returns a span's gaps, less the times in which another span has watched all of some ids.
func (l *Ledger) unwatched(ids skipplus.Range, own *span) []gap {
	gaps := own.gaps
	for r, s := range l.spans {
		if s != own && Covers(r, ids) {
			for _, watched := range inOrder(s.stretches()) {
				gaps = without(gaps, watched)
			}
		}
	}
	var capped span
	for _, g := range gaps {
		capped.addGap(g)
	}
	return capped.gaps
}

// inOrder drops the stretches before the last boot whose clock was behind. They would seem to cover the gap of that boot.
func inOrder(stretches []gap) []gap {
	for i := len(stretches) - 1; i > 0; i-- {
		if stretches[i].from < stretches[i-1].to {
			return stretches[i:]
		}
	}
	return stretches
}

// without returns what a stretch of watching leaves of some gaps. One that a wrong clock has turned round stays whole.
func without(gaps []gap, watched gap) (rest []gap) {
	for _, g := range gaps {
		overlaps := watched.from < g.to && g.from < watched.to
		if !overlaps || g.from > g.to {
			rest = append(rest, g)
			continue
		}
		if g.from < watched.from {
			rest = append(rest, gap{g.from, watched.from})
		}
		if watched.to < g.to {
			rest = append(rest, gap{watched.to, g.to})
		}
	}
	return rest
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

// Keep notes until when a range is to be watched with no reader, so that a later run can go on. The zero time ends that.
func (l *Ledger) Keep(r skipplus.Range, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.span(r)
	if s.keptUntil = 0; !until.IsZero() {
		s.keptUntil = instantOf(until)
	}
	if s.keptUntil == 0 || s.keptUntil > s.savedKeptUntil {
		s.savedAt = 0
	}
}

// Kept returns the ranges that Keep was given, and until what time of day.
func (l *Ledger) Kept() map[skipplus.Range]time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := map[skipplus.Range]time.Time{}
	for r, s := range l.spans {
		if s.keptUntil != 0 {
			kept[r] = l.clock.time(s.keptUntil)
		}
	}
	return kept
}
