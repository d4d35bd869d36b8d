package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestACollectorThatHasMetTheDeadAsksTheRostersWithEachRound(t *testing.T) {
	const collector, rounds = 20, 5
	f, asked := newFleet(t), 0
	f.crash(320, 330, 340)
	f.bury()
	collect := func(number uint32) {
		f.gateways[collector].receive(10, &wire.Query{
			To: coretest.Peer(collector), Ticket: wire.Ticket{Search: number}, Purpose: wire.List, Way: wire.Last,
			Range: skipplus.Range{From: 315, To: 345}, Limit: 100, Left: wire.SpanOf(timeout),
		})
	}
	collect(0)
	f.run(2 * time.Second)
	for round := range uint32(rounds) {
		collect(round + 1)
		f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
			if q, query := m.(*wire.Query); query && from == collector && q.Purpose == wire.Expect {
				asked++
			}
			return false
		}
		f.run(hop) // before any answer of this round
		f.lost = nil
		f.run(time.Second / 2)
	}
	if asked < 2*rounds {
		t.Errorf("%d rounds asked %d rosters", rounds, asked)
	}
}

func TestAKeeperOfAFarPopularGatewayCallsWhileItsLastCallIsOnItsWay(t *testing.T) {
	for spared, want := range map[bool]int{false: 1, true: 3} {
		k := newKeeping(t)
		keeper := k.gateways[keeperID]
		if keeper.Neighbor(subjectID).Echoed(keeper.Self.Now, 1200*time.Millisecond); spared {
			keeper.Table.Spare(subjectID, 0)
		}
		k.withholding = true
		for origin := range skipplus.ID(8) {
			k.ask(9000+origin, wire.Last)
			k.run(100 * time.Millisecond)
		}
		if calls := len(k.withheld); calls != want {
			t.Errorf("spared %v: %d calls, want %d", spared, calls, want)
		}
	}
}
