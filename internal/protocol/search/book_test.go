package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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

func TestACenterMakesOneLastCallToThePopularAndTheDead(t *testing.T) {
	for outcome, befall := range map[search.Outcome]func(*fleet, skipplus.ID){
		search.Found:    func(f *fleet, id skipplus.ID) { f.gateways[id].Table.Spare(id, 0) },
		search.NotFound: func(f *fleet, id skipplus.ID) { f.crash(id); f.bury() },
	} {
		f := newFleet(t)
		g, id := f.farPair()
		f.callsInALookup(g, id, search.Found)
		befall(f, id)
		if last, later := f.callsInALookup(g, id, outcome), f.callsInALookup(g, id, outcome); last != 1 || later != 0 {
			t.Errorf("%v: it made %d calls, and then %d", outcome, last, later)
		}
	}
}
