package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A keeper's search is renewed before its stamps run out, and no query may fall between the old one and the new.
func TestAKeeperAnswersACrowdWithoutAGapForAnHour(t *testing.T) {
	const subject, every = 330, 3 * time.Second
	f := newFleet(t)
	keeper := f.gateways[320]
	f.gateways = map[skipplus.ID]*gateway{320: keeper, subject: f.gateways[subject], 20: f.gateways[20]}
	answered := 0
	f.lost = func(_, to skipplus.ID, m wire.Message) bool {
		if report, ok := m.(*wire.Report); ok && to == 20 && len(report.Living) == 1 {
			answered++
		}
		return false
	}
	for asked := 1; asked <= int(time.Hour/every); asked++ {
		keeper.receive(20, &wire.Query{
			To: wire.Pointer{ID: 320}, Ticket: wire.Ticket{Search: uint32(asked)}, Way: wire.Last, Subject: subject, Left: wire.SpanOf(every),
		})
		if f.run(10 * hop); answered != asked {
			t.Fatalf("query %d, after %v, has no answer", asked, time.Duration(asked)*every)
		}
		for _, g := range f.gateways {
			g.Pass(every - 10*hop)
		}
	}
}
