package watch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A search calls each member of a page, and the watcher then asks each again. But an answer names the gateways beside its sender,
// and says whether its tenure covers the gaps to them, which is all that the search learns from its call.
// So a center's first list is chained: it looks up a few members of each page, and goes from answer to answer.
// It takes a gap for empty only where a search would: a member vouches for it, and a whole roster has nobody there. The rest is searched.
const (
	// One id in anchorEvery is looked up. That is waited for until anchorTakes.
	anchorEvery, anchorTakes = 8, time.Second
	// Up to fewGaps of a page are searched one by one.
	fewGaps = pageFill / anchorEvery
)

// mayChain reports whether a page is being listed for the first time, and the roster can check that.
func (w *Watcher) mayChain(page skipplus.Range) bool {
	return w.searches.untouched.overlaps(page) && len(w.members.within(page)) <= fewGaps && w.RosterIsWhole()
}

// startChain takes the place of a page's search.
func (w *Watcher) startChain(page skipplus.Range) {
	for _, m := range w.members.within(page) {
		m.question = base.Challenge{} // its word must be newer than the page
		w.require(m)
	}
	for i, id := range slices.Collect(w.Expected(page)) {
		if i%anchorEvery == anchorEvery/2 && w.members.find(id) == nil {
			w.start(openSearch{ids: skipplus.Only(id), lookup: true})
		}
	}
}

// chains reports whether a stranger at an id is a link of a chain, or will be listed soon in any case.
func (s *searches) chains(id skipplus.ID) bool {
	return s.untouched.contains(id) && s.wanted.contains(id) ||
		slices.ContainsFunc(s.open, func(open openSearch) bool { return open.chained && open.ids.Contains(id) })
}

// endChains closes the pages that are whole or have come to rest, and returns the searches for what they lack.
func (w *Watcher) endChains() (rest []openSearch) {
	var ended []uint64
	for _, page := range w.searches.open {
		if !page.chained {
			continue
		}
		if gaps, over := w.endChain(page); over {
			ended, rest = append(ended, page.tag), append(rest, gaps...)
		} else {
			w.dueAt = min(w.dueAt, w.Self.Now+w.Self.Round)
		}
	}
	w.searches.open = slices.DeleteFunc(w.searches.open, func(open openSearch) bool { return open.chained && slices.Contains(ended, open.tag) })
	return rest
}

// endChain reports false while an answer or an anchor may soon come that leads further.
func (w *Watcher) endChain(page openSearch) (gaps []openSearch, over bool) {
	awaited := func(m *member) bool { return (m.run == 0 || m.owed) && m.question.Tries <= base.BriefTries }
	anchor := func(open openSearch) bool { return open.lookup && page.ids.Contains(open.ids.From) }
	age := (w.Self.Now - page.began).Abs()
	if age < searchTimeout && slices.ContainsFunc(w.members.within(page.ids), awaited) {
		return nil, false
	}
	gaps = w.unchained(page)
	return gaps, len(gaps) == 0 || age >= anchorTakes || !slices.ContainsFunc(w.searches.open, anchor)
}

// unchained returns the searches for the gaps of a page in which a gateway may run.
func (w *Watcher) unchained(page openSearch) (gaps []openSearch) {
	from, to := w.members.bounds(page.ids)
	list := wire.Report{Range: page.ids}
	for _, m := range w.members[from:to] {
		list.Living = append(list.Living, m.Pointer)
	}
	if !w.RosterIsWhole() || w.Tenure.Vetoes.Contradicts(&list) {
		return []openSearch{{ids: page.ids, size: pageFill}}
	}
	expected := slices.Collect(w.Expected(page.ids))
	for place := from; place <= to; place++ {
		gap, found := w.members.gapBefore(place, page.ids)
		if !found {
			continue
		}
		next, _ := slices.BinarySearch(expected, gap.From)
		vouched := place > from && w.members[place-1].vouchesFor(gap, base.Right, page.began) || place < to && w.members[place].vouchesFor(gap, base.Left, page.began)
		if !vouched || next < len(expected) && expected[next] <= gap.To {
			gaps = append(gaps, openSearch{ids: gap, size: 1})
		}
	}
	if len(gaps) > fewGaps {
		return []openSearch{{ids: skipplus.Range{From: gaps[0].ids.From, To: gaps[len(gaps)-1].ids.To}, size: pageFill}}
	}
	return gaps
}

// vouchesFor reports whether a member has said since a time that nobody runs in the gap on one side.
func (m *member) vouchesFor(gap skipplus.Range, side base.Side, since base.Time) bool {
	return m.settled() && m.provedAt >= since && m.sides[side].vouched && m.sees(gap)
}
