package watch

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// News can be lost, so silence proves nothing for long. A roll call has each side of each member borne out in time,
// by its own word or that of the one beside it. So about every second member is asked.
const (
	// So long after a side was last borne out, one of the two is asked, then the member itself, and then the list is stale.
	// That leaves 5 s, of the 30 that are promised, for a neighbor to notice a death.
	callAfter, insistAfter, lapseAfter = 19 * time.Second, 22 * time.Second, 25 * time.Second
	// A member that asks for a longer spread has too many watchers for their roll calls.
	longestCalledSpread = 4 * time.Second
	// Roll calls take at most one part in callShare of the budget. That leaves as much again for further tries and for changes.
	callShare = 4
)

// rollCall is that part of a watcher.
type rollCall struct{ watcher *Watcher }

// choose picks the watches, smallest first, whose roll calls fit into their share.
func (rc rollCall) choose() {
	w := rc.watcher
	sizes := make(map[*client]int, len(w.clients))
	for _, c := range w.clients {
		sizes[c] = w.members.count(c.ranges)
	}
	w.called = nil
	for _, c := range slices.SortedStableFunc(slices.Values(w.clients), func(a, b *client) int { return cmp.Compare(sizes[a], sizes[b]) }) {
		more := slices.Clone(w.called)
		for _, r := range c.ranges {
			more.add(r)
		}
		if !slices.Equal(more, w.called) && w.Pacer.Takes(callShare*w.members.count(more)/2) <= callAfter {
			w.called = more
		}
	}
}

// advance asks for each side that is due, and returns the members for which no word has come in time.
func (rc rollCall) advance() (lapsed idSet) {
	w := rc.watcher
	for _, r := range w.called {
		for place, to := w.members.bounds(r); place < to; place++ {
			m := w.members[place]
			for _, side := range base.BothSides {
				beside := w.members[min(max(place+side.Step(), 0), len(w.members)-1)]
				if !m.missed && m.spread <= longestCalledSpread && rc.call(m, beside, m.checkedAt[side]) {
					lapsed.add(skipplus.Only(m.ID))
				}
			}
		}
	}
	return lapsed
}

// call sees to one side of a member, and reports whether that has lapsed.
func (rc rollCall) call(m, beside *member, checkedAt base.Time) (lapsed bool) {
	w := rc.watcher
	now, answerTakes := w.Self.Now, m.spread+m.roundTrip
	callAt, insistAt, lapseAt := checkedAt+callAfter-answerTakes, checkedAt+insistAfter-answerTakes, checkedAt+lapseAfter
	for _, at := range [...]base.Time{callAt, insistAt, lapseAt} {
		if at > now {
			w.dueAt = min(w.dueAt, at)
		}
	}
	switch {
	case now < callAt, now < insistAt && (m.awaited(now) || beside.awaited(now)):
	case now < insistAt && beside.ID > m.ID && beside.heardAt <= checkedAt && beside.spread <= m.spread:
		w.schedule(beside, beside.spread) // its word covers the next gap too
	default:
		w.schedule(m, m.spread)
	}
	return now >= lapseAt
}

// awaited reports whether a member has been asked, or is about to be.
func (m *member) awaited(now base.Time) bool { return m.question.Open() || m.askAt <= now+m.spread }
