package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Cancel ends a client's lookups, ranges and inquiries with the chosen tags, with no answer, and frees what they hold.
func (g *Gateway) Cancel(now base.Time, chosen func(tag uint64) bool) {
	g.setClock(now)
	g.searches.Cancel(search.ByClient, chosen)
	g.inquiries.Cancel(chosen)
	g.leaves.cancel(chosen)
}
