package search_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// load has a gateway send so many datagrams a hop for a while. It also warns of its budget, as any refusal has it do.
func (f *fleet) load(g *gateway, datagrams int, period time.Duration) {
	for end := g.Self.Now + period; g.Self.Now < end; f.run(hop) {
		g.Self.Warn(base.WarnOverBudget, netip.AddrPort{})
		for _, id := range ids[1:][:datagrams] {
			g.Pacer.Post(pacer.Queries, coretest.Peer(id).Address, &wire.Receipt{Number: 1})
		}
	}
}

func TestARangeThatWasHandedOverBlamesOnlyABudgetThatWasFullForLong(t *testing.T) {
	const busy, full = 3, 50
	for name, c := range map[string]struct {
		datagrams  int
		period     time.Duration
		overloaded bool
	}{
		"idle":                  {0, 0, false},
		"half of it in use":     {busy, timeout / 2, false},
		"full for a moment":     {full, timeout / 10, false},
		"full, and then a lull": {full, timeout / 2, true},
	} {
		f := newFleet(t)
		// The origin hears only that a collector is at work.
		f.lost = func(_, to skipplus.ID, m wire.Message) bool {
			r, report := m.(*wire.Report)
			return report && to == ids[0] && r.Finding != wire.Collecting
		}
		f.list(ids[0], skipplus.Range{From: ids[1], To: ids[len(ids)-1]}, len(ids))
		f.run(timeout / 4)
		f.load(f.gateways[ids[0]], c.datagrams, c.period)
		if reason := f.answer(ids[0], search.Retry).Reason; (reason == search.ReasonOverloaded) != c.overloaded {
			t.Errorf("%s: the reason is %q", name, reason)
		}
	}
}

// withoutVerdict has a member of the feeder die, which one view goes on listing.
func withoutVerdict(t *testing.T, dead skipplus.ID) *fleet {
	f := newFleet(t)
	f.crash(dead)
	f.bury()
	for _, g := range f.gateways {
		g.Show(g.Table.Neighbors[0].ID, dead)
	}
	return f
}

func TestAFullBudgetIsNotBlamedForAVerdictThatIsStillToCome(t *testing.T) {
	f := withoutVerdict(t, 330)
	f.list(20, feeder, 100)
	f.run(timeout / 4)
	f.load(f.gateways[20], 50, timeout/2)
	if reason := f.answer(20, search.Retry).Reason; reason != search.ReasonRepairing {
		t.Errorf("the reason is %q", reason)
	}
}

func TestARetryNamesThoseThatItWaitsFor(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		f := withoutVerdict(t, 330)
		f.lost = func(_, _ skipplus.ID, m wire.Message) bool {
			r, report := m.(*wire.Report)
			if report && crowded && r.Finding == wire.OwnWord {
				r.Collectors = 1
			}
			return report && r.Finding == wire.OwnWord && r.Living[0].ID == 350
		}
		f.list(20, feeder, 100)
		answer := f.answer(20, search.Retry)
		want := []wire.Awaited{{ID: 330, Wait: wire.ForVerdict}, {ID: 350, Wait: wire.ForAnswer}}
		if !slices.Equal(answer.Unconfirmed, want) || !slices.Equal(answer.Members, repairtest.Peers(300, 310, 320, 340, 360)) {
			t.Errorf("left to a collector: %t, it lists %s, and waits for %v", crowded, coretest.Names(answer.Members), answer.Unconfirmed)
		}
	}
}
