package join_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const lower = own - 10

// novices returns a gateway whose neighbors are all unacknowledged, and at rest.
func novices(t *testing.T, neighbors ...skipplus.ID) *rig {
	r := newRig(t, false)
	for _, id := range neighbors {
		r.meetNovice(id)
	}
	return r
}

func (r *rig) meetNovice(id skipplus.ID) {
	r.Meet(id)
	r.Neighbor(id).Joining, r.Says[id] = true, wire.Standing{Rested: true}
}

func (r *rig) reportsRest(to skipplus.ID) bool {
	var m wire.Standing
	r.join.Describe(r.Neighbor(to), &m)
	return m.Rested
}

func TestOnlyTheLowestGatewayFoundsAFleetAndOnlyOnceAllAreAtRest(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(*rig)
		founds  bool
	}{
		"all are at rest":                 {func(*rig) {}, true},
		"one is not":                      {func(r *rig) { r.Says[edge] = wire.Standing{} }, false},
		"there is a lower one":            {func(r *rig) { r.meetNovice(lower) }, false},
		"it has a link to hand on":        {func(r *rig) { r.Contacts.Introduce([]wire.Pointer{coretest.Peer(beyond)}) }, false},
		"one is not, but it has a memory": {func(r *rig) { r.Says[edge] = wire.Standing{}; r.Contacts.Knocks.RecallFleet() }, true},
	} {
		r := novices(t, near, edge)
		c.arrange(r)
		r.Pass(spread + time.Second)
		r.mustBeJoined(name, c.founds)
		r.Pass(long)
		r.mustBeJoined(name+", in the end", true)
	}
}

func TestRestIsReportedToTheParentAndWaitsOnlyForChildren(t *testing.T) {
	r := novices(t, lower, near)
	r.Says[near] = wire.Standing{}
	if r.Pass(moment); r.reportsRest(lower) {
		t.Error("it does not wait for its child")
	}
	r.Show(near, lower)
	r.Neighbor(near).Joining = true
	if r.Pass(moment); !r.reportsRest(lower) || r.reportsRest(near) {
		t.Errorf("with no child, it reports to its parent: %v, and to the other: %v", r.reportsRest(lower), r.reportsRest(near))
	}
}

func TestAFounderWaitsForUnrestThatMayBeOnItsWay(t *testing.T) {
	r := novices(t, near)
	r.Says[near] = wire.Standing{}
	r.Pass(spread)
	r.Says[near] = wire.Standing{Rested: true}
	r.Pass(safety.LongestFade)
	r.mustBeJoined("at once", false)
	r.Pass(spread / 2)
	r.mustBeJoined("later", true)
}

func TestWhileGatewaysLagEveryNewNeighborPutsOffAFoundingWithoutWord(t *testing.T) {
	for _, lag := range []time.Duration{0, 200 * time.Millisecond} {
		// Its first word would put it off too, so one has had that already.
		for _, spoken := range []bool{false, true} {
			r := novices(t, lower, near)
			r.Pass(safety.Patience)
			r.Self.Lag = lag
			r.meetNovice(edge)
			r.Neighbor(edge).Fellow = spoken
			r.Pass(safety.Patience)
			r.mustBeJoined("with a lag of "+lag.String(), lag == 0)
		}
	}
}

func TestAPlaceAmongFoundersDoesNotCountInAFleetThatTurnsUp(t *testing.T) {
	for _, stranger := range []bool{false, true} {
		r := novices(t, lower, near)
		r.Pass(spread + time.Second)
		if stranger {
			r.Meet(edge)
			r.Says[edge] = wire.Standing{}
		} else {
			r.Show(lower)
		}
		r.Pass(moment)
		r.mustBeJoined("beside an acknowledged gateway", !stranger)
	}
}

func TestThoseWhoWaitedTogetherAllStartAgainWhenOneMeetsAFleet(t *testing.T) {
	passesOn := func(r *rig) bool {
		var m wire.Standing
		r.join.Describe(r.Neighbor(near), &m)
		return m.Merged
	}
	for name, meet := range map[string]func(*rig){
		"it meets the fleet":     func(r *rig) { r.Meet(edge); r.Says[edge] = wire.Standing{} },
		"a neighbor has met one": func(r *rig) { r.Show(lower); r.Says[lower] = wire.Standing{Merged: true} },
	} {
		r := novices(t, lower, near)
		r.Pass(spread + time.Second)
		meet(r)
		r.Pass(spread - time.Second)
		r.mustBeJoined(name, false)
		r.Pass(2 * time.Second)
		if r.mustBeJoined(name+", later", true); !passesOn(r) {
			t.Errorf("%s, and tells nobody", name)
		}
	}
	r := newRig(t, false, near, edge)
	r.Pass(moment)
	if r.Neighbor(near).Joining = true; passesOn(r) {
		t.Error("an ordinary join holds others up")
	}
}
