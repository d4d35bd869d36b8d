package search_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestARangeThatWasHandedOverOnAFullBudgetBlamesThatThoughItEndsInALull(t *testing.T) {
	for _, full := range []bool{false, true} {
		f := newFleet(t)
		origin := f.gateways[ids[0]]
		// The origin hears only that a collector is at work.
		f.lost = func(_, to skipplus.ID, m wire.Message) bool {
			r, report := m.(*wire.Report)
			return report && to == ids[0] && r.Finding != wire.Collecting
		}
		f.list(ids[0], skipplus.Range{From: ids[1], To: ids[len(ids)-1]}, len(ids))
		f.run(timeout / 4)
		for end := origin.Self.Now + timeout/2; full && origin.Self.Now < end; f.run(hop) {
			origin.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
			for _, id := range ids[1:4] {
				origin.Pacer.Post(pacer.Queries, coretest.Peer(id).Address, &wire.Receipt{Number: 1})
			}
		}
		if reason := f.answer(ids[0], search.Retry).Reason; (reason == search.ReasonOverloaded) != full {
			t.Errorf("with the budget full: %t, the reason is %q", full, reason)
		}
	}
}
