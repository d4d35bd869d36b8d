package search

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// addresses are what a control center remembers.
type addresses struct {
	// recent and older are where gateways last answered from. They only say where to ask first, so junk among them costs a retry.
	// When recent is full it becomes older, and what was older is forgotten.
	recent, older map[skipplus.ID]netip.AddrPort
}

// remember keeps an address, among at most so many.
func (a *addresses) remember(gateway wire.Pointer, most int) {
	if a.recent == nil || len(a.recent) >= most/2 {
		a.recent, a.older = map[skipplus.ID]netip.AddrPort{}, a.recent
	}
	a.recent[gateway.ID] = gateway.Address
}

// recall gives a new search the addresses of its entries. Each is forgotten until its gateway answers again,
// so one that has died, moved or become popular is called by one search only.
func (a *addresses) recall(s *search) {
	for i := range s.entries {
		e := &s.entries[i]
		address, known := a.recent[e.ID]
		if !known {
			address, known = a.older[e.ID]
		}
		if known {
			e.Address, e.namedAt = address, s.began-1 // which is too old to count as anybody's word
			delete(a.recent, e.ID)
			delete(a.older, e.ID)
		}
	}
}

// ride adds a lookup to a shared search for the same id, and reports whether there is one.
// It waits for the next round, whose word serves all who came before it was asked for.
func (ss *Searches) ride(t topic, w waiter) bool {
	s := ss.table.byTopic[t]
	if s == nil || w.since-s.began > longestLife {
		return false
	}
	s.waiters = append(s.waiters, w)
	ss.table.riders++
	s.traceBegan(ss.Self)
	ss.wake(s, w.since)
	return true
}
