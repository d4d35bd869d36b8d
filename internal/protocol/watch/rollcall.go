package watch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// News can be lost, so silence proves nothing for long. A roll call has each side of each member borne out in time,
// by its own word or that of the one beside it. So about every second member is asked, mostly by a caller.
const (
	// So long after a side was last borne out, the watcher asks one of the two if the page has no caller, then the member itself,
	// and then the list is stale. That leaves 5 s, of the 30 that are promised, for a neighbor to notice a death.
	callAfter, insistAfter, lapseAfter = 19 * time.Second, 22 * time.Second, 25 * time.Second
	// A member that asks for a longer spread has too many watchers for each to call it.
	longestCalledSpread = 4 * time.Second
	// Roll calls take at most one part in callShare of the budget. That leaves as much again for further tries and for changes.
	callShare = 4
	// Up to fewMembers are not worth a caller, since the samples mostly hear them all.
	fewMembers = 4
)

// piece is a watched range, less those of smaller watches.
type piece struct {
	ids skipplus.Range
	// callees is the most that one of its pages has.
	callees int
	// direct: this gateway could call it all by itself, and the pieces before it too.
	direct bool
}

// rollCall is that part of a watcher.
type rollCall struct{ watcher *Watcher }

// plan puts the watched ranges in order, the smallest watch first, so that a wide one holds up no other.
func (rc rollCall) plan() {
	w := rc.watcher
	sizes := make(map[*client]int, len(w.clients))
	for _, c := range w.clients {
		sizes[c] = w.members.count(c.ranges)
	}
	var planned idSet
	w.pieces = w.pieces[:0]
	for _, c := range slices.SortedStableFunc(slices.Values(w.clients), func(a, b *client) int { return cmp.Compare(sizes[a], sizes[b]) }) {
		added := c.ranges.without(planned)
		if len(added) == 0 {
			continue
		}
		for _, r := range added {
			planned.add(r)
		}
		direct := w.Pacer.Takes(callShare*w.members.count(planned)/2) <= callAfter
		for _, r := range added {
			w.pieces = append(w.pieces, piece{r, w.calleesAPage(r), direct})
		}
	}
}

// advance has each page called that is due, and returns the members for which no word has come in time.
func (rc rollCall) advance() (lapsed idSet) {
	w := rc.watcher
	w.delegations.repeat(w)
	var uncalled []page
	for _, piece := range w.pieces {
		for p := range rc.pagesSoonDue(piece) {
			few := p.to-p.from <= fewMembers && piece.direct
			delegated := !few && rc.delegate(p)
			if !delegated && !piece.direct {
				uncalled = append(uncalled, p)
			}
			for place := p.from; place < p.to; place++ {
				m := w.members[place]
				called := piece.direct && (few || m.spread <= longestCalledSpread)
				if called && !m.missed {
					rc.call(place, delegated)
				}
				if rc.lapsed(m, called || delegated) {
					lapsed.add(skipplus.Only(m.ID))
				}
			}
		}
	}
	rc.callInTurn(uncalled)
	return lapsed
}

// pagesSoonDue leaves out those for which the pass of the next sample is early enough.
func (rc rollCall) pagesSoonDue(of piece) iter.Seq[page] {
	w := rc.watcher
	return func(yield func(page) bool) {
		for p := range w.members.pages(of.ids, min(max(of.callees, minCallees), maxCallees)) {
			if rc.dueAt(p) <= w.sampleAt && !yield(p) {
				return
			}
		}
	}
}

// dueAt returns a time before which nothing is to be done about a page.
func (rc rollCall) dueAt(p page) base.Time {
	at, after := base.Never, rc.delegatesAfter()
	for _, m := range p.of(rc.watcher.members) {
		at = min(at, m.oldestCheck()+min(after, callAfter-min(m.spread, longestCalledSpread)-m.roundTrip))
	}
	return at
}

func (rc rollCall) delegatesAfter() base.Time {
	return delegateAfter - 2*min(rc.watcher.Pacer.RoundTrip(), time.Second)
}

// delegate hands a page to a caller if that is due. It reports false if the page is due and there is none.
func (rc rollCall) delegate(p page) bool {
	w := rc.watcher
	now, d, oldest, unawaited := w.Self.Now, &w.delegations, base.Never, base.Never
	for _, m := range p.of(w.members) {
		if oldest = min(oldest, m.oldestCheck()); m.settled() && !m.awaited(now) {
			unawaited = min(unawaited, m.oldestCheck())
		}
	}
	after := rc.delegatesAfter()
	switch {
	case oldest > now-after:
	case d.has(p.of(w.members)):
		return true
	case len(w.callers(p)) == 0:
		return false
	case unawaited <= now-after && d.limiter.opensAt <= now:
		d.begin(w, p)
		return true
	}
	if unawaited != base.Never {
		w.dueAt = min(w.dueAt, max(unawaited+after, d.limiter.opensAt))
	}
	return true
}

// call has the watcher itself ask about each side of a member that is due.
func (rc rollCall) call(place int, delegated bool) {
	w := rc.watcher
	now, m := w.Self.Now, w.members[place]
	spread := min(m.spread, longestCalledSpread)
	for _, side := range base.BothSides {
		beside, checkedAt := w.members[min(max(place+side.Step(), 0), len(w.members)-1)], m.checkedAt[side]
		callAt, insistAt := checkedAt+callAfter-spread-m.roundTrip, checkedAt+insistAfter-spread-m.roundTrip
		for _, at := range [...]base.Time{callAt, insistAt} {
			if at > now {
				w.dueAt = min(w.dueAt, at)
			}
		}
		switch {
		case now < callAt, now < insistAt && (delegated || m.awaited(now) || beside.awaited(now)):
		case now < insistAt && beside.ID > m.ID && beside.heardAt <= checkedAt && beside.spread <= m.spread:
			w.schedule(beside, min(beside.spread, spread)) // its word covers the next gap too
		default:
			w.schedule(m, spread)
		}
	}
}

// lapsed reports whether a member has not been borne out in time. One that nobody can be asked to call, since it is among
// gateways of the release before, rests on its news as it did there. It stays due, and lapses only once it could have been called.
func (rc rollCall) lapsed(m *member, callable bool) bool {
	w := rc.watcher
	now := w.Self.Now
	if !callable && m.capacity == 0 {
		m.checkedAt = [...]base.Time{max(m.checkedAt[base.Left], now-delegateAfter), max(m.checkedAt[base.Right], now-delegateAfter)}
	}
	lapseAt := m.oldestCheck() + lapseAfter
	if now < lapseAt {
		w.dueAt = min(w.dueAt, lapseAt)
	}
	return now >= lapseAt && !m.missed
}

// callInTurn has the watcher call the next of some pages itself, as far as its share goes, and while it has nothing better to do.
func (rc rollCall) callInTurn(pages []page) {
	w := rc.watcher
	now, share := w.Self.Now, &w.delegations.limiter
	if len(pages) == 0 || len(w.searches.open)+len(w.searches.wanted) > 0 || w.Pacer.Slowed() || w.Pacer.State() != pacer.Clear {
		return
	}
	if opensAt := max(share.opensAt, w.limiter.opensAt); now < opensAt {
		w.dueAt = min(w.dueAt, opensAt)
		return
	}
	next := slices.MinFunc(pages, func(a, b page) int { return cmp.Compare(w.members[a.from].ID-w.turn, w.members[b.from].ID-w.turn) })
	callees := slices.DeleteFunc(next.callees(w.members), func(m *member) bool { return m.spread > longestCalledSpread })
	w.scheduleAll(callees)
	w.turn, share.opensAt = w.members[next.to-1].ID+1, now+w.Pacer.Takes(callShare*max(len(callees), minCallees))
	w.dueAt = min(w.dueAt, share.opensAt)
}

func (m *member) oldestCheck() base.Time { return min(m.checkedAt[base.Left], m.checkedAt[base.Right]) }

// awaited reports whether a member has been asked, or is about to be.
func (m *member) awaited(now base.Time) bool {
	return m.question.Open() || m.askAt <= now+min(m.spread, longestCalledSpread)
}
