package gateway

import "fernmoor.example/fernmoor/internal/protocol/base"

// Cancel ends the lookups, ranges and inquiries with the chosen tags, with no answer, and frees what they hold.
func (g *Gateway) Cancel(now base.Time, chosen func(tag uint64) bool) {
	g.setClock(now)
	g.searches.Cancel(func(tag uint64) bool { return tag&ownTags == 0 && chosen(tag) })
	g.inquiries.Cancel(chosen)
	g.leaves.cancel(chosen)
}
