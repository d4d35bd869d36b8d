package watch

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// pageFill is how many ids a page is cut for. The rest is room for those that are not expected.
const pageFill = pageSize * 7 / 8

// pagesAhead cuts the wanted ranges into pages by the roster, for up to so many ids.
// Otherwise only a page's answer says where the next begins, and a list grows by one page a search, whatever the budget.
// The roster only says where to cut: each page is searched whole, and what is left of a range as ever.
func (w *Watcher) pagesAhead(room int) (pages []openSearch) {
	s := &w.searches
	for _, rest := range s.wanted {
		if room < pageFill {
			break
		}
		if w.Self.Now < s.restUntil && s.failed.overlaps(rest) {
			continue
		}
		count := 0
		for id := range w.Expected(rest) {
			count++
			if count <= pageFill {
				continue
			}
			page := openSearch{ids: skipplus.Range{From: rest.From, To: id - 1}, size: pageFill}
			if !slices.ContainsFunc(s.open, func(other openSearch) bool { return other.lists(page.ids) }) {
				pages = append(pages, page)
			}
			rest.From, count, room = id, 1, room-pageFill
			if room < pageFill {
				break
			}
		}
	}
	return pages
}
