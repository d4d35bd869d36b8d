package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// searchTimeout grows with this gateway's round trip, from a second up.
	searchTimeout = 8 * time.Second
	// A range that has failed rests for a second, and twice as long each time, or the watchers of an overloaded gateway would keep it so.
	// The longest rest is usualRest, but for a crowd or a small budget, where it grows up to maxDoublings.
	usualRest    = 8 * time.Second
	maxDoublings = 7
	pageSize     = 256
	maxWanted    = 4096
	// A page takes about roundsAhead on field links.
	roundsAhead = 3
	// One that has taken stuckAfter waits for verdicts or a slow machine. The pages of a dead district would otherwise hold up all others.
	stuckAfter = 2 * time.Second
	// The searches under way may be about idsPerDatagram ids for each datagram of the budget. Each counts for searchCost more.
	idsPerDatagram, searchCost = 16, 8
	// In a crowd, a watcher searches for idsPerSpread in the time of a spread. An unlisted range counts for feederSize.
	idsPerSpread, feederSize = 4, 32
)

// searches are those that a watcher makes: of ranges to be listed, and for members that are in doubt.
type searches struct {
	wanted idSet
	open   []openSearch
	// The ranges that have failed are not searched until restUntil. failures counts their tries.
	failed    idSet
	restUntil base.Time
	// Searches have been waiting to start since waitingSince. turn is this watcher's place in a crowd.
	waitingSince base.Time
	turn         uint8
	failures     uint8
	// untouched has the ids of a center's new watches that no search has yet been for.
	untouched idSet
	// pagesAt is when the next page may be asked for ahead.
	pagesAt base.Time
}

type openSearch struct {
	tag   uint64
	ids   skipplus.Range
	began base.Time
	// size is about how many ids it asks for.
	size int
	// lookup: it is for one gateway. chained: the members' answers stand in for it.
	lookup, chained bool
}

// lists reports whether any part of a range is yet to be listed.
func (s *searches) lists(r skipplus.Range) bool {
	return s.wanted.overlaps(r) || slices.ContainsFunc(s.open, func(open openSearch) bool { return open.lists(r) })
}

func (s openSearch) lists(r skipplus.Range) bool {
	return !s.lookup && s.ids.From <= r.To && r.From <= s.ids.To
}

// keepTo gives up the searches, wanted or under way, for what is no longer watched.
func (s *searches) keepTo(covered idSet, searcher Searcher) {
	s.wanted, s.failed = s.wanted.shared(covered), s.failed.shared(covered)
	s.untouched = s.untouched.shared(s.wanted)
	var needless []uint64
	s.open = slices.DeleteFunc(s.open, func(open openSearch) bool {
		if !covered.overlaps(open.ids) {
			needless = append(needless, open.tag)
		}
		return !covered.overlaps(open.ids)
	})
	if len(needless) > 0 {
		searcher.Cancel(search.ByWatch, func(tag uint64) bool { return slices.Contains(needless, tag) })
	}
}

// list has the watched parts of a range searched. A crowd asks for whole ranges, since only equal ones share a collector.
func (w *Watcher) list(r skipplus.Range) {
	if len(w.searches.wanted) >= maxWanted {
		r = skipplus.WholeLine
	}
	from, to := w.covered.meeting(r)
	for _, watched := range w.covered[from:to] {
		if w.crowd == 0 || len(w.members.within(watched)) >= pageSize {
			watched = skipplus.Range{From: max(watched.From, r.From), To: min(watched.To, r.To)}
		}
		w.searches.wanted.add(watched)
	}
	w.wake()
}

// listLater is list after a rest, for a range that cannot be vouched for meanwhile.
func (w *Watcher) listLater(r skipplus.Range, reason string) {
	w.goStale(r, reason)
	w.list(r)
	s := &w.searches
	if s.failed.add(r); s.restUntil <= w.Self.Now {
		s.restUntil, s.failures = w.Self.Now+w.Self.Jitter(s.rest(w.Parts, w.crowd)), min(s.failures, maxDoublings)+1
	}
}

// rest is how long the ranges that have failed are left alone.
func (s *searches) rest(p *Parts, crowd base.Time) base.Time {
	longest := usualRest*max(p.Pacer.Takes(base.DefaultBudget)/base.DefaultRound, 1) + sampleSpreads*crowd
	return min(time.Second<<min(s.failures, maxDoublings), longest)
}

// endRest forgets the failures, since whatever caused them may be over.
func (s *searches) endRest(now base.Time) { s.restUntil, s.failures = min(s.restUntil, now), 0 }

// relist has a range searched, and each of its members asked, before it is vouched for.
func (w *Watcher) relist(r skipplus.Range) {
	w.list(r)
	w.searches.endRest(w.Self.Now)
	members := w.members.around(r, 1)
	for _, m := range members {
		m.question, m.askAt, m.doubtedAt, m.owed = base.Challenge{}, base.Never, base.Never, true
	}
	w.scheduleAll(members)
}

// startSearches starts as many as may be under way. The watchers of a popular range would all do so at once, so each waits for a random turn.
func (w *Watcher) startSearches(restless memberList) (started bool) {
	s, now := &w.searches, w.Self.Now
	for _, next := range w.endChains() {
		w.start(next)
		started = true
	}
	planned, ids := w.planSearches(restless)
	if ids == 0 {
		s.waitingSince, s.turn = now, uint8(w.Self.Random.Uint32())
	}
	// The wait grows with the work, and a lone lookup has none.
	wait := w.crowd * base.Time(min(ids+len(s.open)-1, feederSize)) / idsPerSpread * base.Time(s.turn) / math.MaxUint8
	if turnAt := s.waitingSince + wait; ids > 0 && now < turnAt {
		w.dueAt = min(w.dueAt, turnAt)
		return started
	}
	s.waitingSince = now
	if now < s.restUntil {
		w.dueAt = min(w.dueAt, s.restUntil)
	}
	for _, next := range planned {
		w.start(next)
	}
	return started || len(planned) > 0
}

// planSearches picks lookups for the members in doubt that no range is about to settle, and then ranges.
// It also returns about how many ids they ask for.
func (w *Watcher) planSearches(restless memberList) (planned []openSearch, ids int) {
	s, room, unasked, resting := &w.searches, idsPerDatagram*w.Pacer.Budget(), 0, w.Self.Now < w.searches.restUntil
	var busy idSet
	underWay := 0
	for _, open := range s.open {
		busy.add(open.ids)
		if room -= open.size + searchCost; w.Self.Now-open.began < stuckAfter {
			underWay += open.size
		}
	}
	for _, m := range restless {
		if m.run == 0 && !m.question.Open() {
			unasked++
		}
		if m.doubted() && room > 0 && !busy.contains(m.ID) && !s.wanted.contains(m.ID) {
			planned, ids, room = append(planned, openSearch{ids: skipplus.Only(m.ID), size: 1, lookup: true}), ids+1, room-1-searchCost
		}
	}
	// Pages are asked for ahead as far as the budget of a few rounds has first questions for their members.
	for _, page := range w.pagesAhead(min(roundsAhead*w.Pacer.Budget()-unasked-underWay, room)) {
		planned, ids, room = append(planned, page), ids+page.size, room-page.size-searchCost
	}
	// No other page is asked for while two of them wait for their first question. One that keeps failing holds no other up.
	for turn := min(len(s.wanted), feederSize); turn > 0 && room > 0 && unasked < 2*pageSize; turn-- {
		r := s.wanted[w.Self.Random.IntN(len(s.wanted))]
		if resting && s.failed.overlaps(r) || w.cutsAhead(r) {
			continue
		}
		members := w.members.within(r)
		if len(members) > pageSize {
			members, r.To = members[:pageFill], members[pageFill].ID // a search holds only so many of the dead
		}
		if size := cmp.Or(len(members), feederSize); !slices.ContainsFunc(slices.Concat(s.open, planned), func(other openSearch) bool { return other.lists(r) }) {
			planned, ids, room = append(planned, openSearch{ids: r, size: size}), ids+size, room-size-searchCost
		}
	}
	return planned, ids
}

func timeoutOf(p *Parts) base.Time {
	return max(searchTimeout, searchTimeout/time.Second*p.Pacer.RoundTrip())
}

// pageTakes is how long a small budget may need for one page of a wide list. It is shared with other pages, and with the first questions to their members.
func pageTakes(self *base.Self) base.Time {
	const datagramsAnID = 8
	return min(self.Round*datagramsAnID*pageSize/base.Time(self.Budget), search.MaxTimeout)
}

// start may be answered before it returns.
func (w *Watcher) start(s openSearch) {
	s.tag, s.began = search.ByWatch.Tag(w.Self.Random.Uint64()), w.Self.Now
	w.searches.open = append(w.searches.open, s)
	timeout := timeoutOf(w.Parts)
	if s.lookup {
		w.Searcher.Lookup(search.LookupRequest{Tag: s.tag, ID: s.ids.From, Timeout: timeout})
		return
	}
	w.searches.wanted.remove(s.ids)
	if w.searches.untouched.remove(s.ids); s.chained {
		w.startChain(s.ids)
		return
	}
	if w.Self.Listed >= pageSize {
		timeout = max(timeout, pageTakes(w.Self))
	}
	w.Searcher.Range(search.RangeRequest{Tag: s.tag, Range: s.ids, Limit: pageSize, Timeout: timeout, Flanks: len(w.members.within(s.ids)) == 0})
}

// OnAnswer takes in the answer to a search. It starts no other.
func (w *Watcher) OnAnswer(answer search.Answer) {
	i := slices.IndexFunc(w.searches.open, func(s openSearch) bool { return s.tag == answer.Tag })
	if i < 0 {
		w.hearsay.onAnswer(w, &answer)
		return
	}
	s, found := w.searches.open[i], answer.Members
	w.hearsay.note(w, s.ids, &answer)
	w.searches.open = slices.Delete(w.searches.open, i, i+1)
	w.wake()
	switch m := w.members.find(s.ids.From); {
	case answer.Outcome == search.Found:
		found = []wire.Pointer{answer.Gateway}
	case answer.Outcome != search.Retry:
		if answer.More {
			defer w.list(skipplus.Range{From: answer.Next, To: s.ids.To}) // once this page is entered
			s.ids.To = answer.Next - 1
		}
		if w.searches.failed.remove(s.ids); len(w.searches.failed) == 0 {
			w.searches.failures = 0
		}
		w.onAbsent(s, found, answer.Partitioned)
	case !s.lookup:
		for _, m := range w.members.within(s.ids) {
			suspicion{w}.notFound(m)
		}
		w.listLater(s.ids, string(answer.Reason))
	case m != nil && m.doubted():
		// One whose lookup is refused, or keeps failing, is asked instead, and looked up again with the slow tries.
		if w.Self.Now-s.began < searchTimeout || w.Self.Now-m.doubtedAt > slowestTry {
			m.doubtedAt = base.Never
		}
		suspicion{w}.notFound(m)
		w.goStale(s.ids, string(answer.Reason))
		w.require(m)
	}
	for _, gateway := range slices.Concat(found, answer.Flanks) {
		switch m := w.members.find(gateway.ID); {
		case m == nil:
			w.add(gateway, w.crowd)
		case m.lead() != gateway.Address:
			w.follow(m, gateway)
		case m.doubtedAt <= s.began:
			m.doubtedAt = base.Never
		}
	}
}

// onAbsent removes the members that a search has left out. One that was in no doubt
// may only be waiting to be acknowledged, so it is asked, and searched for once more.
func (w *Watcher) onAbsent(s openSearch, found []wire.Pointer, partitioned bool) {
	for _, m := range slices.Clone(w.members.within(s.ids)) {
		_, listed := slices.BinarySearchFunc(found, m.ID, func(p wire.Pointer, id skipplus.ID) int { return cmp.Compare(p.ID, id) })
		switch {
		case listed || m.heardAt > s.began:
		case m.doubtedAt > s.began:
			w.require(m)
			w.doubt(m)
		case w.link.shared() && !m.denied:
			// The link may have failed during the search, while housemates echoed. The next search waits for proof that it works.
			m.denied, m.doubtedAt = true, w.Self.Now
		default:
			suspicion{w}.notFound(m)
			w.remove(m, m.whyAbsent(), partitioned)
			if s.lookup {
				w.list(w.members.gap(m.ID)) // while it was a suspect, nobody looked for joiners beside it
			}
			defer w.doubtBeside(m.ID, m.doubtedAt) // once the rest are gone too
		}
	}
}
