package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// countQueries counts the queries that one gateway sends, and those of them that go to another.
func (f *fleet) countQueries(from, to skipplus.ID) (all, direct *int) {
	all, direct = new(int), new(int)
	f.lost = func(sender, receiver skipplus.ID, m wire.Message) bool {
		if _, query := m.(*wire.Query); query && sender == from {
			*all++
			if receiver == to {
				*direct++
			}
		}
		return false
	}
	return all, direct
}

// stranger returns a gateway that does not hold another.
func (f *fleet) stranger(to skipplus.ID) skipplus.ID {
	for _, id := range f.ids {
		if f.gateways[id].Neighbor(to) == nil && id != to {
			return id
		}
	}
	panic("all hold it")
}

func TestAHopMergesTheRetriesForAPopularIDAndNeverCallsIt(t *testing.T) {
	const retries = 100
	f := newFleet(t)
	for _, g := range f.gateways {
		g.Table.Spare(subjectID, 0)
	}
	gatherer, found := f.stranger(subjectID), map[uint32]bool{}
	sent, calls := f.countQueries(gatherer, subjectID)
	count := f.lost
	f.lost = func(from, to skipplus.ID, m wire.Message) bool {
		if r, report := m.(*wire.Report); report && from == gatherer && r.Finding == wire.OwnWord {
			found[r.Ticket.Search] = true
		}
		return count(from, to, m)
	}
	for i := range uint32(retries) {
		f.gateways[gatherer].receive(ids[len(ids)-1], &wire.Query{
			To: coretest.Peer(gatherer), Ticket: wire.Ticket{Search: i}, Subject: subjectID, Doubt: true, Copy: 2, Left: wire.SpanOf(timeout),
		})
		f.run(hop)
	}
	f.run(time.Second)
	if len(found) != retries || *sent > retries/2 || *calls > 0 {
		t.Errorf("it answered %d of %d retries, with %d queries and %d calls", len(found), retries, *sent, *calls)
	}
}

func TestOverdueLookupsOfOneIDOnASlowLinkShareTheirQueriesAndOneWord(t *testing.T) {
	const lookups = 100
	f := newFleet(t)
	g := f.gateways[f.stranger(subjectID)]
	g.Pacer.Gauge().SetRate(16_000, 0)
	sent, _ := f.countQueries(g.Self.ID, subjectID)
	count := f.lost
	f.lost = func(from, to skipplus.ID, m wire.Message) bool {
		_, report := m.(*wire.Report)
		return count(from, to, m) || report && to == g.Self.ID
	}
	g.lookUpMany(subjectID, 1, 1)
	f.run(time.Second / 2)
	for range lookups {
		g.lookUpMany(subjectID, 1, 1)
		f.run(time.Second * 2 / lookups)
	}
	f.lost = count
	g.lookUpMany(subjectID, 1, 1)
	if f.run(time.Second / 2); g.count(1, search.Found) != lookups+2 || *sent > lookups/4 {
		t.Errorf("%d were found, with %d queries", g.count(1, search.Found), *sent)
	}
}
