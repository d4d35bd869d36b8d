package search

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxBooked is twice the largest fleet.
	maxBooked = 1 << 17
	// Calls at bookedRest take under a third of a default budget.
	bookedRest = 10 * time.Millisecond
)

// book has the addresses at which gateways have answered a control center, and have welcomed its calls. It only says where to call first.
// An entry that fails is emptied, so junk costs one call. Only a word at first hand fills it again, since a block may be the cause.
//
// Only centers keep one. They are few, and each shares one search among its lookups of an id, so their calls make no crowd.
type book map[skipplus.ID]netip.AddrPort

// noteWord takes in a gateway's own word, and whom that came from.
func (a *asker) noteWord(from wire.Pointer, m *wire.Report) {
	speaker := m.Living[0]
	if !m.Welcome || m.Collectors > 0 || !a.Center() {
		delete(a.book, speaker.ID)
		return
	}
	if address, booked := a.book[speaker.ID]; booked && !address.IsValid() && from.ID != speaker.ID {
		return
	}
	if a.book == nil || len(a.book) >= maxBooked {
		a.book = book{}
	}
	a.book[speaker.ID] = speaker.Address
}

// callBooked makes a lookup's first try at the booked address, and reports whether it could.
// Routed queries share datagrams, so they serve better once the budget is short.
func (a *asker) callBooked(s *search, e *entry, q *wire.Query) bool {
	address, booked := a.book[e.ID]
	if !booked || s.purpose != wire.Locate || s.role != origin || s.trace {
		return false
	}
	if e.tries > 0 || !base.Usable(address) || a.Table.Spares(e.ID) {
		a.book[e.ID] = netip.AddrPort{}
		return false
	}
	if e.likely() && e.Address != address || !e.likely() && !a.Pacer.Afford(1) {
		return false
	}
	a.Call(q, wire.Pointer{ID: e.ID, Address: address}, true)
	takes := a.waits.callTakes(s)
	// The copy has a dead gateway's kin deny it as soon as they would have.
	// It also covers a lost call to one that is marked as narrow, whose next word at first hand may be long in coming.
	if s.lavish && (!e.likely() || a.Table.Shielded(e.ID)) {
		q.Copy, takes = 1, a.waits.routeTakes(s)
		a.Launch(q)
	}
	a.waits.tried(&e.ask, takes)
	return true
}

// callBookedMembers calls a feeder at once, beside its openers. Each address leaves the book until its word returns,
// so a crowd of ranges calls a member no more than once a round trip.
func (a *asker) callBookedMembers(s *search) {
	if len(a.book) == 0 || !s.short() || !a.Pacer.Afford(len(s.entries)) {
		return
	}
	q := a.query(s, wire.Call, wire.ByKin)
	for i := range min(len(s.entries), s.limit) {
		e := &s.entries[i]
		address := a.book[e.ID]
		if delete(a.book, e.ID); base.Usable(address) && !a.Table.Spares(e.ID) {
			q.Subject = e.ID
			a.Call(q, wire.Pointer{ID: e.ID, Address: address}, true)
			if !e.opens {
				e.calledUntil = a.Self.Now + a.waits.callTakes(s)
			}
		}
	}
}

// restOf is the least time between a search's rounds. Lookups of a nearby gateway that welcomes calls need not gather for long.
func (a *asker) restOf(s *search) base.Time {
	rest := a.waits.betweenRounds(s)
	if s.purpose != wire.List && s.entries[0].ferried {
		return max(rest, acrossRest)
	}
	if a.book[s.want.From].IsValid() && s.purpose == wire.Locate {
		return min(rest, max(bookedRest, a.Pacer.RoundTrip()))
	}
	return rest
}
