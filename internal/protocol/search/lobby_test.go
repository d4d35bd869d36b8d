package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// crowd is more lookups than a gateway lets in at once.
const crowd = 4 * base.DefaultBudget

// askAbsent looks up so many ids that nobody has, each with itself for a tag.
func (g *gateway) askAbsent(count int, timeout time.Duration) {
	for i := range uint64(count) {
		g.searches.Lookup(search.LookupRequest{Tag: 1000 + i, ID: skipplus.ID(1000 + i), Timeout: timeout})
	}
}

// strain has every report say that its sender is busy.
func (f *fleet) strain() {
	f.lost = func(_, _ skipplus.ID, m wire.Message) bool {
		if report, ok := m.(*wire.Report); ok {
			report.Busy = true
		}
		return false
	}
}

func (g *gateway) ended(outcome search.Outcome) (count int) {
	for _, a := range g.answers {
		if a.Outcome == outcome {
			count++
		}
	}
	return count
}

func TestABusyFleetIsAskedLess(t *testing.T) {
	var answered [2]int
	for busy := range answered {
		f := newFleet(t)
		if busy == 1 {
			f.strain()
		}
		f.gateways[20].askAbsent(900, timeout)
		f.run(2 * time.Second)
		answered[busy] = f.gateways[20].ended(search.NotFound)
	}
	if answered[1] == 0 || answered[1] > answered[0]/2 {
		t.Errorf("a calm fleet answered %d, and a busy one %d", answered[0], answered[1])
	}
}

func TestRequestsThatWaitForTheSameTopicLeaveAsOneSearch(t *testing.T) {
	const requests = 200
	f, searches := newFleet(t), map[uint32]bool{}
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if q, ok := m.(*wire.Query); ok && from == 20 && feeder.Contains(q.Subject) {
			searches[q.Ticket.Search] = true
		}
		return false
	}
	g := f.gateways[20]
	for i := range skipplus.ID(crowd) {
		f.list(20, skipplus.Range{From: 1000 + i, To: 2000}, 1)
	}
	for range requests {
		f.list(20, feeder, 100)
	}
	if f.run(2 * time.Second); g.ended(search.Complete) != crowd+requests || len(searches) != 1 {
		t.Errorf("%d were answered by %d searches", g.ended(search.Complete), len(searches))
	}
}

func TestARequestThatWasHeldGetsNoWordFromBeforeIt(t *testing.T) {
	f := newFleet(t)
	g := f.gateways[20]
	f.strain()
	g.askAbsent(crowd, timeout)
	g.searches.Lookup(search.LookupRequest{Tag: 1, ID: 330, Timeout: timeout})
	f.run(hop)
	f.crash(330)
	g.searches.Lookup(search.LookupRequest{Tag: 2, ID: 330, Timeout: timeout})
	if f.run(timeout + hop); g.ended(search.Found) > 0 || len(g.answers) != crowd+2 {
		t.Errorf("%d of %d were found", g.ended(search.Found), len(g.answers))
	}
}

func TestANewRequestPassesAStandingQueueWhoseRestIsRefusedUnasked(t *testing.T) {
	const requests, attempt = 900, 3 * time.Second
	f := newFleet(t)
	g := f.gateways[20]
	f.strain()
	g.askAbsent(requests, attempt)
	f.run(time.Second)
	g.searches.Lookup(search.LookupRequest{Tag: 1, ID: 330, Timeout: attempt})
	if f.run(attempt / 6); g.ended(search.Found) != 1 {
		t.Error("the new one waits behind the rest")
	}
	if f.run(attempt / 2); len(g.answers) != requests+1 || g.ended(search.Retry) < requests/2 {
		t.Fatalf("%d have ended by their deadline, and %d of them were refused", len(g.answers), g.ended(search.Retry))
	}
	if shed := g.Self.Counters.Shed; int(shed) < g.ended(search.Retry)*9/10 {
		t.Errorf("only %d of %d were refused before they had cost anything", shed, g.ended(search.Retry))
	}
}

func TestRequestsThatAreHeldCanBeCanceledAndStopped(t *testing.T) {
	f := newFleet(t)
	g := f.gateways[20]
	g.askAbsent(crowd, timeout)
	g.searches.Cancel(search.ByClient, func(tag uint64) bool { return tag%2 == 0 })
	g.searches.Stop()
	if f.run(time.Second); len(g.answers) != crowd/2 || g.searches.Advance() != base.Never {
		t.Fatalf("%d have ended", len(g.answers))
	}
	for _, a := range g.answers {
		if a.Tag%2 == 0 || a.Reason != search.ReasonStopping {
			t.Errorf("%+v", a)
		}
	}
}

func TestAWatchsSearchesHoldUpNoClient(t *testing.T) {
	f := newFleet(t)
	g := f.gateways[20]
	f.strain()
	for i := range uint64(crowd) {
		g.searches.Lookup(search.LookupRequest{Tag: search.ByWatch.Tag(i), ID: skipplus.ID(1000 + i), Timeout: timeout})
	}
	g.searches.Lookup(search.LookupRequest{Tag: 1, ID: 330, Timeout: timeout})
	if f.run(10 * hop); g.ended(search.Found) != 1 || len(g.answers) > crowd/2 {
		t.Errorf("%d of the first %d answers are the client's", g.ended(search.Found), len(g.answers))
	}
}
