package watch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// News of a death takes over 5 s on slow links, and a reader acts on the list that it has at "synced".
// So the members that have not been heard lately are asked first.
const (
	// freshFor is how old a member's own word may then be.
	freshFor = 4 * time.Second
	// A call that finds a death outlasts that, so one more may follow. More could keep a lossy list stale for good.
	maxLastCalls = 2
	// There is none for a list that is wide or takes over longestLastCall to ask, nor of a member that asks for over longestLastSpread.
	longestLastCall, longestLastSpread = freshFor / 2, time.Second
)

// lastCall is the state of that, while one watch is not synced.
type lastCall struct {
	calls int
	// Those that were not heard since then must still answer.
	since base.Time
}

// done asks whoever has to be heard before a list that is whole counts as synced, and reports whether that is nobody.
func (l *lastCall) done(w *Watcher, ranges idSet) bool {
	count := w.members.count(ranges)
	takes := w.Pacer.Takes(2 * count)
	unheardSince := func(since base.Time) (unheard memberList) {
		for _, r := range ranges {
			unheard = append(unheard, w.members.within(r)...)
		}
		return slices.DeleteFunc(unheard, func(m *member) bool { return m.heardAt >= since || m.spread > longestLastSpread })
	}
	if takes > longestLastCall || count > wideList {
		return true
	}
	if l.calls == 0 || len(unheardSince(l.since)) == 0 {
		if l.calls == maxLastCalls || len(unheardSince(w.Self.Now-freshFor)) == 0 {
			return true
		}
		l.calls, l.since = l.calls+1, w.Self.Now-max(freshFor/2-takes, 0)
	}
	w.scheduleAll(unheardSince(l.since))
	return false
}
