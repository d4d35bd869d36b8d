package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// callsInALookup returns how many of a lookup's queries went straight to its subject.
func (f *fleet) callsInALookup(g *gateway, id skipplus.ID, want search.Outcome) int {
	_, calls := f.countQueries(g.Self.ID, id)
	g.lookUpMany(id, 1, 5)
	f.answer(g.Self.ID, want)
	f.run(time.Second)
	return *calls
}

func TestOnlyACenterCallsWhereAGatewayLastAnswered(t *testing.T) {
	for budget, want := range map[int]int{base.DefaultBudget: 0, centerBudget: 1} {
		f := newFleet(t)
		g, id := f.farPair()
		g.Self.Budget = budget
		if cold, warm := f.callsInALookup(g, id, search.Found), f.callsInALookup(g, id, search.Found); cold != 0 || warm != want {
			t.Errorf("with a budget of %d it made %d calls, and then %d", budget, cold, warm)
		}
	}
}

func TestACenterMakesOneLastCallToAGatewayThatHasBecomePopular(t *testing.T) {
	f := newFleet(t)
	g, id := f.farPair()
	f.callsInALookup(g, id, search.Found)
	f.gateways[id].Table.Spare(id, 0)
	if last, later := f.callsInALookup(g, id, search.Found), f.callsInALookup(g, id, search.Found); last != 1 || later != 0 {
		t.Errorf("it made %d calls, and then %d", last, later)
	}
}

func TestACenterForgetsAnAddressThatHasFailed(t *testing.T) {
	f := newFleet(t)
	g, id := f.farPair()
	f.callsInALookup(g, id, search.Found)
	subject := f.gateways[id]
	f.crash(id)
	f.bury()
	f.callsInALookup(g, id, search.NotFound)
	if f.gateways[id] = subject; f.callsInALookup(g, id, search.NotFound) > 0 {
		t.Error("it has called again")
	}
}

func TestACenterSoonStopsCallingThroughABlock(t *testing.T) {
	f := newFleet(t)
	g, id := f.farPair()
	calls := 0
	f.lost = func(from, to skipplus.ID, _ wire.Message) bool {
		if from == g.Self.ID && to == id {
			calls++
			return true
		}
		return from == id && to == g.Self.ID
	}
	for range 6 {
		g.lookUpMany(id, 1, 5)
		f.answer(g.Self.ID, search.Found)
		f.run(10 * time.Second)
	}
	if calls > 1 {
		t.Errorf("it made %d calls", calls)
	}
}
