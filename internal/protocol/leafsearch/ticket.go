package leafsearch

import "fernmoor.example/fernmoor/internal/protocol/wire"

// ForWatch reports whether the answer with a ticket would go to a watch.
func (ss *Searches) ForWatch(ticket wire.Ticket) bool {
	r := ss.requests.byNumber[ticket.Search]
	return r != nil && r.report != nil
}
