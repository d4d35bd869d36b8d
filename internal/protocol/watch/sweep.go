package watch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// A page of a sweep has so many members, which leaves room for joiners. Neighbors do its calling, so it costs about sweepCost datagrams.
	sweepSize, sweepCost = pageSize * 15 / 16, 40
	// Members that ask for over longestSweptSpread have too many watchers to be called for each.
	longestSweptSpread = time.Second
)

// sweep searches the lists that are too wide for a roll call, page by page, in case news was lost.
// That shows deaths, joins and moves for a third of the datagrams, but no restart.
type sweep struct {
	from  skipplus.ID
	dueAt base.Time
}

// advance starts the next page if that is due, and the gateway has nothing better to do.
func (s *sweep) advance(w *Watcher) {
	now, swept := w.Self.Now, slices.Clone(w.covered)
	for _, r := range w.called {
		swept.remove(r)
	}
	count := w.members.count(swept)
	if count == 0 {
		return
	}
	pages := count/sweepSize + len(swept)
	gap := max(w.Pacer.Takes(renewalShare*sweepCost), callAfter/base.Time(pages))
	if s.dueAt = min(s.dueAt, now+gap); now < s.dueAt {
		w.dueAt = min(w.dueAt, s.dueAt)
		return
	}
	// A busy gateway gets no neighbor's help, and would call every member itself. A page can flood a narrow link.
	if len(w.searches.open)+len(w.searches.wanted) > 0 || w.Pacer.Crowded() || w.Pacer.Slowed() || w.Pacer.State() != pacer.Clear {
		return
	}
	ids := s.nextPage(swept, w.members)
	s.from, s.dueAt = ids.To+1, now+gap
	w.dueAt = min(w.dueAt, s.dueAt)
	if members := w.members.within(ids); !slices.ContainsFunc(members, func(m *member) bool { return m.spread > longestSweptSpread }) {
		w.start(openSearch{ids: ids, size: len(members), sweep: true})
	}
}

func (s *sweep) nextPage(swept idSet, members memberList) skipplus.Range {
	ids := swept[0]
	if next, _ := swept.meeting(skipplus.Only(s.from)); next < len(swept) {
		ids = skipplus.Range{From: max(swept[next].From, s.from), To: swept[next].To}
	}
	if within := members.within(ids); len(within) > sweepSize {
		ids.To = within[sweepSize].ID - 1
	}
	return ids
}
