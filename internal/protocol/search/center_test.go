package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// burst is more lookups at once than get copies, and centerBudget makes a control center.
const burst, centerBudget = 200, 128

func (g *gateway) lookUpMany(id skipplus.ID, count int, tag uint64) {
	for range count {
		g.searches.Lookup(search.LookupRequest{Tag: tag, ID: id, Timeout: timeout})
	}
}

// count returns how many answers with a tag have an outcome.
func (g *gateway) count(tag uint64, outcome search.Outcome) (count int) {
	for _, a := range g.answers {
		if a.Tag == tag && a.Outcome == outcome {
			count++
		}
	}
	return count
}

// farPair returns a control center and a gateway that none of its views list.
func (f *fleet) farPair() (*gateway, skipplus.ID) {
	for _, origin := range f.ids {
		for _, id := range f.ids {
			if g := f.gateways[origin]; id != origin && len(g.Table.Hints.WithID(id)) == 0 && g.Neighbor(id) == nil {
				g.Self.Budget = centerBudget
				return g, id
			}
		}
	}
	panic("all know all")
}

func TestACentersLookupsOfOneIDShareOneWord(t *testing.T) {
	f := newFleet(t)
	g, id := f.farPair()
	sent, calls := f.countQueries(g.Self.ID, id)
	g.lookUpMany(id, burst, 1)
	f.run(time.Second)
	if g.count(1, search.Found) != burst || *sent > burst/10 || *calls > 0 {
		t.Errorf("%d were found, with %d queries and %d calls", g.count(1, search.Found), *sent, *calls)
	}
}

func TestASharedWordServesNoLookupThatCameAfterItWasAskedFor(t *testing.T) {
	f := newFleet(t)
	g, id := f.farPair()
	var withheld []*wire.Report
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		r, report := m.(*wire.Report)
		if report && from == id {
			withheld = append(withheld, r)
		}
		return report && from == id
	}
	g.lookUpMany(id, burst, 1)
	f.run(5 * hop)
	f.crash(id)
	g.lookUpMany(id, burst, 2)
	for _, word := range withheld {
		g.receive(id, word)
	}
	f.run(time.Second)
	f.bury()
	f.run(timeout)
	if g.count(1, search.Found) != burst || g.count(2, search.NotFound) != burst || len(g.answers) != 2*burst {
		t.Errorf("of %d answers, %d early ones were found, and %d late ones were not", len(g.answers), g.count(1, search.Found), g.count(2, search.NotFound))
	}
}

func TestLookupsThatShareASearchCountAgainstTheCapAndAllEnd(t *testing.T) {
	const most = 32 * centerBudget
	f := newFleet(t)
	g, id := f.farPair()
	f.lost = func(_, _ skipplus.ID, _ wire.Message) bool { return true }
	for tag := range uint64(2) {
		g.lookUpMany(id, most+burst, tag)
		refused := g.count(tag, search.Retry)
		f.run(timeout + hop)
		if refused != burst || g.count(tag, search.Retry) != most+burst {
			t.Errorf("%d were refused at once, and %d ended", refused, g.count(tag, search.Retry))
		}
	}
}

// A busy center is asked for the feeder rangesAHop times in each of busyHops.
const rangesAHop, busyHops = 5, 50

// listMany has a gateway ask so, and returns how many queries it has sent.
func (f *fleet) listMany(g *gateway, tag uint64) (sent int) {
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if _, asks := m.(*wire.Query); asks && from == g.Self.ID {
			sent++
		}
		return false
	}
	for range busyHops {
		for range rangesAHop {
			g.searches.Range(search.RangeRequest{Tag: tag, Range: feeder, Limit: 256, Timeout: timeout})
		}
		f.run(hop)
	}
	return sent
}

func TestACenterWithManyFeedersGathersThemAndServesNoOldList(t *testing.T) {
	f := newFleet(t)
	g, _ := f.farPair()
	f.listMany(g, 1)
	if sent := f.listMany(g, 1); sent > 2*busyHops {
		t.Errorf("%d ranges took %d queries", rangesAHop*busyHops, sent)
	}
	f.run(time.Second)
	f.crash(330)
	f.listMany(g, 2)
	f.bury()
	f.run(timeout)
	for _, a := range g.answers {
		if want := map[uint64]int{1: 7, 2: 6}[a.Tag]; a.Outcome != search.Complete || len(a.Members) != want {
			t.Fatalf("a range with the tag %d got %+v", a.Tag, a)
		}
	}
	if len(g.answers) != 3*rangesAHop*busyHops {
		t.Errorf("%d were answered", len(g.answers))
	}
}

func TestOnlyABusyCenterLeavesOneClientsFeederToACollector(t *testing.T) {
	rare := skipplus.Range{From: 495, To: 565}
	for _, busy := range []bool{false, true} {
		f := newFleet(t)
		g, _ := f.farPair()
		if busy {
			f.listMany(g, 1)
		}
		asked := map[wire.Purpose]bool{}
		f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
			if q, asks := m.(*wire.Query); asks && from == g.Self.ID && q.Range == rare && !q.Origin.IsValid() {
				asked[q.Purpose] = true
			}
			return false
		}
		g.searches.Range(search.RangeRequest{Tag: 2, Range: rare, Limit: 256, Timeout: timeout})
		f.run(time.Second)
		if g.count(2, search.Complete) != 1 || asked[wire.List] != busy || asked[wire.Open] == busy {
			t.Errorf("busy: %t. It asked for %v, and %d lists were complete", busy, asked, g.count(2, search.Complete))
		}
	}
}

func TestACenterThatGathersFeedersByChoiceDoesNotBlameItsBudget(t *testing.T) {
	const brief = time.Second
	f := newFleet(t)
	g, id := f.farPair()
	f.listMany(g, 1)
	f.crash(id)
	g.searches.Lookup(search.LookupRequest{Tag: 2, ID: id, Timeout: brief})
	for end := g.Self.Now + brief; g.Self.Now <= end; {
		f.listMany(g, 1)
		g.searches.Range(search.RangeRequest{Tag: 1, Range: feeder, Limit: 256, Timeout: timeout})
		g.searches.Range(search.RangeRequest{Tag: 3, Range: feeder, Limit: 256, Timeout: time.Millisecond})
	}
	f.run(hop)
	if g.count(2, search.Retry) != 1 || g.count(3, search.Retry) == 0 {
		t.Fatal("no request has run out of time")
	}
	for _, a := range g.answers {
		if a.Reason == search.ReasonOverloaded {
			t.Errorf("the request with the tag %d has blamed the budget", a.Tag)
		}
	}
}
