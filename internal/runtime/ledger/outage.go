package ledger

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// Death is what is known of a gateway that is dark or retired.
type Death struct {
	Outage OutageID
	// Event says who it is.
	Event watch.Event
	History
	// Checked is until when a return would have been seen. The history is as of then.
	Checked time.Time
	// UnretiredAt is when its last retirement ended, by the clock of whoever ended it. It may be zero.
	UnretiredAt time.Time
	// Unordered says that it was also retired, and that no clock shows whether that came before or after.
	Unordered bool
}

func (l *Ledger) unretiredAt(m *member) time.Time {
	e := l.register.Get(m.ID)
	if register.IsRetired(e.Version) || register.DateOf(e) == 0 {
		return time.Time{}
	}
	return l.clock.time(instant(register.DateOf(e)))
}

// Watched returns the ranges of the open watches in order, less those that lie inside another.
func (l *Ledger) Watched() (watched []skipplus.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var open []skipplus.Range
	for r, s := range l.spans {
		if s.watches > 0 {
			open = append(open, r)
		}
	}
	slices.SortFunc(open, func(a, b skipplus.Range) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To)) })
	for _, r := range open {
		if len(watched) == 0 || r.To > watched[len(watched)-1].To {
			watched = append(watched, r)
		}
	}
	return watched
}

// lossMatters is for how long a loss is told of.
const lossMatters = 24 * time.Hour

// Trust returns that of the least trusted of some ranges, with the gaps of all.
func (l *Ledger) Trust(ranges []skipplus.Range, now time.Time) Trust {
	l.mu.Lock()
	defer l.mu.Unlock()
	var least Trust
	var gaps []Gap
	searched, marked := true, l.cutAt != 0
	for i, r := range ranges {
		t := l.trust(r, instantOf(now))
		if searched = searched && t.Searched; i == 0 || t.Since.IsZero() || !least.Since.IsZero() && t.Since.After(least.Since) {
			least = t
		}
		gaps, marked = append(gaps, t.Gaps...), marked || t.Partitioned
	}
	least.Gaps, least.Searched, least.Partitioned, least.Lost = joinGaps(gaps), searched, marked, l.lately(instantOf(now))
	return least
}

// joinGaps puts gaps in order, and joins those that overlap, and the oldest of too many.
func joinGaps(gaps []Gap) (joined []Gap) {
	slices.SortFunc(gaps, func(a, b Gap) int { return a.From.Compare(b.From) })
	for _, g := range gaps {
		if last := len(joined) - 1; last < 0 || !g.From.Before(joined[last].To) && g.To.After(joined[last].To) {
			joined = append(joined, g)
		} else if g.To.After(joined[last].To) {
			joined[last].To = g.To
		}
	}
	if extra := len(joined) - maxGaps; extra > 0 {
		joined[extra].From = joined[0].From
		return joined[extra:]
	}
	return joined
}

func (l *Ledger) trust(ids skipplus.Range, now instant) Trust {
	t := Trust{Partitioned: l.marks(ids), Lost: l.lately(now)}
	latest := &span{}
	for r, s := range l.spans {
		if !Covers(r, ids) {
			continue
		}
		t.Searched = t.Searched || s.searched
		if s.until > latest.until {
			latest = s
		}
	}
	t.Searched = t.Searched && !l.awaits(ids) && !l.lagging
	earlier, vouching := latest.until, l.vouchedSince(ids)
	gaps := l.unwatched(ids, cmp.Or(vouching, latest))
	if vouching != nil {
		earlier, t.Since = 0, l.clock.time(vouching.since)
	}
	if vouching != nil && len(gaps) > 0 {
		last := gaps[len(gaps)-1]
		earlier, t.Since = last.from, l.clock.time(min(vouching.since, last.to))
	}
	t.Earlier = l.clock.time(earlier)
	for _, g := range gaps {
		if date := l.clock.between(g.from, g.to); !date.Time.IsZero() {
			t.Gaps = append(t.Gaps, Gap{From: date.After, To: date.Time})
		}
	}
	return t
}

// Deaths yields the gateways from an id on that are [Dark], or those that are [Retired], in order.
// With no ranges it leaves none out. The ledger is locked meanwhile.
func (l *Ledger) Deaths(state State, start skipplus.ID, ranges []skipplus.Range) iter.Seq[Death] {
	return func(yield func(Death) bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		asked := unionOf(ranges)
		members := slices.Values(l.within(skipplus.Range{From: start, To: skipplus.MaxID}))
		if state == Retired {
			members = l.withRetiredUnseen(start)
		}
		for m := range members {
			if states[m.phase] != state || !l.shows(m) || len(ranges) > 0 && !asked.has(m.ID) {
				continue
			}
			event := watch.Event{Kind: watch.Down, Gateway: m.Pointer, Run: m.run, Profile: m.profile}
			death := Death{
				Event: event, History: l.clock.history(m), Checked: l.clock.time(max(m.darkBy(), l.watchedUntil(m.ID))),
				UnretiredAt: l.unretiredAt(m), Unordered: l.unordered(m), Outage: m.nextOutage(),
			}
			if !yield(death) {
				return
			}
		}
	}
}

// HasUnwatchedDark reports whether [Ledger.Deaths] has any as dark for which no watch vouches.
func (l *Ledger) HasUnwatchedDark() bool {
	return l.hasUnwatched(skipplus.WholeLine, func(m *member) bool { return m.phase == dark && l.shows(m) })
}

// hasUnwatched takes time only for the members that no watch vouches for.
func (l *Ledger) hasUnwatched(r skipplus.Range, test func(*member) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(Outside(r, l.vouched()), func(part skipplus.Range) bool { return slices.ContainsFunc(l.within(part), test) })
}

// withRetiredUnseen yields the members from an id on, and among them the retired that only the register has.
func (l *Ledger) withRetiredUnseen(start skipplus.ID) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		rest := skipplus.Range{From: start, To: skipplus.MaxID}
		members, vouched := l.within(rest), l.vouched()
		for e := range l.register.Within(rest) {
			seen := false
			for ; len(members) > 0 && members[0].ID <= e.Key; members = members[1:] {
				// One that was living when it was last watched has gone since.
				m := members[0]
				if seen = m.ID == e.Key && (!m.living() || vouched.has(m.ID) || m.version > e.Version); !yield(m) {
					return
				}
			}
			if !seen && register.IsRetired(e.Version) && !yield(l.retiredUnseen(e)) {
				return
			}
		}
		slices.Values(members)(yield)
	}
}

func (l *Ledger) lately(now instant) time.Time {
	if lost := l.clock.time(l.lostAt); l.clock.time(now).Sub(lost) <= lossMatters {
		return lost
	}
	return time.Time{}
}
