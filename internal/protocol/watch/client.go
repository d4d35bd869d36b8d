package watch

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// overdueAfter is how long a list may be in doubt and still count as synced.
	overdueAfter = 10 * time.Second
	// Among more than wideList members, some are changing at any moment. Such a list is in doubt only for as long as any one stretch has been.
	// It becomes synced beside doubts that are younger than youngFor, as if it had just before they arose.
	wideList, youngFor = 4 * pageSize, overdueAfter / 2
)

// client is one open watch, and what it has been told.
type client struct {
	tag     uint64
	ranges  idSet
	emit    func(Event)
	recount func(id skipplus.ID, run, returns uint32)
	silent  func(id skipplus.ID, lasted base.Time)
	doubt   func(Doubt)
	// doubted and lost are what doubt has been told since the list was synced.
	doubted, lost idSet
	// since is when it was opened. It hears of a member once that has answered a later question.
	since base.Time
	// doubtedAt is when its list came into doubt, or never.
	doubtedAt base.Time
	// cutAt is the first pass since it was opened, or last had cause to go stale. No doubt that had arisen by then counts as young.
	cutAt         base.Time
	synced, stale bool
	// apart: its list may lack gateways of a fleet that is heard, and has not merged.
	apart bool
	last  lastCall
}

// Open starts a watch. Members that other watches know of are asked again, since they may have just died.
func (w *Watcher) Open(request Request) error {
	now := w.Self.Now
	c := &client{tag: request.Tag, emit: request.Emit, recount: request.Recount, silent: request.Silent, doubt: request.Doubt, since: now, doubtedAt: now, cutAt: base.Never}
	covered := slices.Clone(w.covered)
	for _, r := range request.Ranges {
		c.ranges.add(r)
		covered.add(r)
	}
	switch {
	case len(w.clients) >= MaxWatches:
		return fmt.Errorf("%w of %d watches", ErrTooMany, MaxWatches)
	case len(covered) > MaxRanges:
		return fmt.Errorf("%w of %d watched ranges", ErrTooMany, MaxRanges)
	}
	if len(w.clients) == 0 {
		w.link.heardAt = now // nobody was testing the link
	}
	added := c.ranges.without(w.covered)
	w.clients, w.covered = append(w.clients, c), covered
	for _, r := range added {
		if w.relist(r); w.listsAhead() {
			w.searches.untouched.add(r)
		}
	}
	for _, r := range c.ranges {
		members := w.members.within(r)
		if w.scheduleAll(members); len(members) == 0 {
			w.list(r) // nobody's answer would name a joiner
		}
	}
	w.wake()
	return nil
}

// Close ends a watch. Its subscriptions run out by themselves.
func (w *Watcher) Close(tag uint64) {
	w.clients = slices.DeleteFunc(w.clients, func(c *client) bool { return c.tag == tag })
	w.cover()
}

// cover works out again what is watched, and forgets the rest.
func (w *Watcher) cover() {
	w.covered = nil
	for _, c := range w.clients {
		for _, r := range c.ranges {
			w.covered.add(r)
		}
	}
	w.prune()
	w.searches.keepTo(w.covered, w.Searcher)
	if len(w.clients) == 0 {
		w.searches, w.delegations, w.doubts = searches{}, delegations{}, nil
	}
}

// tell passes an event to the watches that have been told of a member.
func (w *Watcher) tell(m *member, event Event) {
	for _, c := range w.clients {
		if c.since <= m.provedAt && c.ranges.contains(m.ID) {
			c.emit(event)
		}
	}
}

// tellUp follows the answer to a question that was first asked at a time. All watches hear of a change, and new ones in any case.
func (w *Watcher) tellUp(m *member, askedAt base.Time, changed, senior bool) {
	up := m.event(Up)
	up.Senior, up.Returns, up.Marks = senior, w.returnsOf(m), w.marks[m.ID]
	before := m.provedAt
	m.provedAt = max(before, askedAt)
	for _, c := range w.clients {
		switch {
		case !c.ranges.contains(m.ID):
		case c.since > m.provedAt:
			w.scheduleAll(memberList{m})
		case changed || c.since > before:
			c.emit(up)
		}
		if !c.synced {
			w.wake()
		}
	}
}

// goStale tells the watches that touch a range that it cannot be vouched for. It stays in sight if that is soon settled.
func (w *Watcher) goStale(r skipplus.Range, reason string) {
	for _, c := range w.clients {
		if c.ranges.overlaps(r) {
			c.name(idSet{r}, false)
			c.goStale(reason)
		}
	}
}

func (c *client) goStale(reason string) {
	if c.cutAt = base.Never; !c.stale {
		c.synced, c.stale = false, true
		c.tell(Doubt{}) // The ids follow in this pass, if they have not been named.
		c.emit(Event{Kind: Stale, Reason: reason})
	}
}

// awaitsMerge has a watch follow what is heard of other fleets, and reports whether its list is in doubt for that.
// One that is marked already need not wait.
func (w *Watcher) awaitsMerge(c *client) bool {
	verdict := merge.Vouched
	for _, r := range c.ranges {
		verdict = max(verdict, w.Merge.Judge(r, func(id skipplus.ID) bool { return w.members.find(id) != nil }))
	}
	if verdict == merge.Withheld {
		if c.stale {
			c.name(c.ranges, true)
		}
		return !c.apart
	}
	if apart := verdict == merge.Marked; apart != c.apart {
		if c.apart = apart; c.synced || c.stale {
			c.name(c.ranges, true)
			c.goStale(ReasonApart)
		}
		for i := 0; i < len(c.ranges) && !apart; i++ {
			w.list(c.ranges[i])
		}
	}
	return false
}

// inDoubt reports whether a watch's list cannot be vouched for now, and notes since when.
func (w *Watcher) inDoubt(c *client, unsettled memberList, lapsed idSet) bool {
	now := w.Self.Now
	c.cutAt = min(c.cutAt, now)
	if w.awaitsMerge(c) || slices.ContainsFunc(c.ranges, lapsed.overlaps) {
		c.doubtedAt = min(c.doubtedAt, now)
		return true
	}
	if !slices.ContainsFunc(c.ranges, func(r skipplus.Range) bool { return len(unsettled.within(r)) > 0 || w.searches.lists(r) }) {
		c.doubtedAt = base.Never
		return false
	}
	if w.members.count(c.ranges) <= wideList {
		c.doubtedAt = min(c.doubtedAt, now)
		return true
	}
	c.doubtedAt = now
	for _, r := range c.ranges {
		c.doubtedAt = min(c.doubtedAt, w.doubts.about(r, now).since)
	}
	return c.doubtedAt <= max(c.cutAt, now-youngFor)
}

// vouch tells a watch when its list has become whole, and when it has been in doubt too long.
func (w *Watcher) vouch(c *client, unsettled memberList, lapsed idSet) {
	has := func(test func(*member) bool) bool {
		return slices.ContainsFunc(c.ranges, func(r skipplus.Range) bool { return slices.ContainsFunc(w.members.within(r), test) })
	}
	if !w.inDoubt(c, unsettled, lapsed) {
		untold := func(m *member) bool { return m.run != 0 && m.provedAt < c.since }
		// A list made while a cut heals is about to be made again.
		if !c.synced && !w.Healing() && !has(untold) && c.last.done(w, c.ranges) {
			c.synced, c.stale, c.last = true, false, lastCall{}
			c.doubted, c.lost = nil, nil
			c.emit(Event{Kind: Synced, Partitioned: w.partitioned || c.apart, Apart: c.apart && !w.partitioned})
		}
		return
	}
	overdueAt := c.doubtedAt + overdueAfter
	mute := func(m *member) bool {
		// A wide watch's first list takes minutes, which is no reason to be less patient with a member that falls silent meanwhile.
		justBegun := !c.synced && m.question.FirstAt > overdueAt && w.Self.Now-m.question.FirstAt < overdueAfter
		return m.silent() && !justBegun
	}
	switch {
	case c.stale:
	case w.Self.Now < overdueAt:
		w.dueAt = min(w.dueAt, overdueAt)
	case has(mute):
		c.goStale(ReasonMute)
	case c.synced:
		c.goStale(ReasonBehind)
	}
}
