package watch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// pageFill is how many ids a page is cut for. The rest is room for those that are not expected.
	pageFill = pageSize * 7 / 8
	// The pages that are asked for ahead take one part in pagesShare of the budget.
	pagesShare = 2
)

// listsAhead reports whether the budget has room for pages that are asked for ahead.
func (w *Watcher) listsAhead() bool { return roundsAhead*w.Pacer.Budget() >= pageFill }

// cutsAhead reports whether a range is left to pagesAhead. One search for all of it would hold the rest up until its first page was answered.
func (w *Watcher) cutsAhead(r skipplus.Range) bool {
	if !w.listsAhead() {
		return false
	}
	_, found := w.firstPage(r)
	return found
}

// firstPage cuts a range by the roster, unless one page will do.
func (w *Watcher) firstPage(r skipplus.Range) (page skipplus.Range, found bool) {
	count := 0
	for id := range w.Expected(r) {
		if count++; count > pageFill {
			return skipplus.Range{From: r.From, To: id - 1}, true
		}
	}
	return r, false
}

// pagesAhead cuts the wanted ranges into pages by the roster, for up to so many ids.
// Otherwise only a page's answer says where the next begins, and a list grows by one page a search, whatever the budget.
// The roster only says where to cut: each page is searched whole, and what is left of a range as ever.
func (w *Watcher) pagesAhead(room int) (pages []openSearch) {
	s, now := &w.searches, w.Self.Now
	wanted := s.wanted
	if now < s.restUntil {
		wanted = wanted.without(s.failed)
	}
	for _, rest := range wanted {
		for room >= pageFill {
			ids, found := w.firstPage(rest)
			if !found {
				break
			}
			if now < s.pagesAt {
				w.dueAt = min(w.dueAt, s.pagesAt)
				return pages
			}
			if !slices.ContainsFunc(s.open, func(other openSearch) bool { return other.lists(ids) }) {
				pages, room = append(pages, openSearch{ids: ids, size: pageFill, chained: w.mayChain(ids)}), room-pageFill
				s.pagesAt = max(s.pagesAt, now-w.Self.Round) + w.Pacer.Takes(pagesShare*pageFill)*w.burden()
			}
			rest.From = ids.To + 1
		}
	}
	return pages
}
