package tenure_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (r *rig) mustBeJoined(when string, want bool) {
	r.t.Helper()
	if r.Self.Joined != want {
		r.t.Errorf("%s, joined is %v", when, r.Self.Joined)
	}
}

func TestAJoinAmongCalmNeighborsIsQuickButGivesNoTenureYet(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.pass(moment)
	r.mustBeJoined("at once", true)
	r.mustJudge("at once", inside, tenure.Outside)
}

func TestAJoinWaitsForWhoeverCouldDenyIt(t *testing.T) {
	for name, c := range map[string]struct{ hold, release func(*rig) }{
		"a gateway in range that only a view lists": {
			func(r *rig) { r.Show(near, inside) },
			func(r *rig) { r.meet(inside) },
		},
		"a neighbor that does not hold it": {
			func(r *rig) { r.Table.ApplyView(r.Neighbor(edge), &wire.Sync{Joined: true, Wanted: true}) },
			func(r *rig) { r.Show(edge) },
		},
		"a neighbor whose view may lack some": {
			func(r *rig) { r.says[edge] = wire.Standing{Unsure: wire.SpanOf(moment / 3)} },
			func(r *rig) { clear(r.says) },
		},
		"an obstacle that turns up once it is placed": {
			func(r *rig) {
				r.says[edge] = wire.Standing{Unsure: wire.SpanOf(moment / 3)}
				r.pass(moment)
				clear(r.says)
				r.Show(near, inside)
			},
			func(r *rig) { r.meet(inside) },
		},
		"neighbors that are all joining too": {
			func(r *rig) { r.Neighbor(near).Joining, r.Neighbor(edge).Joining = true, true },
			func(r *rig) { r.Show(near); r.Show(edge) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, released := range [...]bool{true, false} {
				r := newRig(t, false, near, edge)
				c.hold(r)
				r.pass(3 * moment)
				if r.mustBeJoined("while that lasts", false); released {
					c.release(r)
					r.pass(moment)
				} else {
					r.pass(long) // nobody can keep a gateway out for good
				}
				r.mustBeJoined("afterwards", true)
			}
		})
	}
}

func TestAJoinerThatHasLostANeighborWaits(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.lose(edge, overlay.Silent)
	r.pass(3 * moment)
	r.mustBeJoined("just after", false)
	r.pass(long)
	r.mustBeJoined("in the end", true)
}

func TestAGatewayWarnsJoinersWhileItsViewMayLackSome(t *testing.T) {
	warns := func(r *rig) bool {
		var m wire.Standing
		r.Neighbor(near).Joining = true
		r.tenure.Describe(r.Neighbor(near), &m)
		return m.Unsure > 0
	}
	r := tenured(t, near, edge)
	calm := warns(r)
	r.lose(edge, overlay.Silent)
	bereaved := warns(r)
	r.pass(long)
	if later, joining := warns(r), warns(newRig(t, false, near)); calm || !bereaved || later || !joining {
		t.Errorf("it warns when calm: %v, after a death: %v, long after: %v, while joining: %v", calm, bereaved, later, joining)
	}
}

func TestAJoinIsNotHeldUpByWhatLiesOutOfRange(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Show(edge, beyond)
	r.pass(moment)
	r.mustBeJoined("at once", true)
}

func TestAJoinWaitsForTheRostersUnlessATrustedOneHadIt(t *testing.T) {
	for name, says := range map[string][2]wire.Standing{
		"it is new to all that are trusted": {{Roster: 1, Unlisted: wire.SpanOf(spread)}, {}},
		"none is trusted":                   {{}, {}},
	} {
		r := newRig(t, false, near, edge)
		r.says[near], r.says[edge] = says[0], says[1]
		r.pass(r.Self.Round)
		r.says[near] = says[1]
		r.pass(spread - moment)
		r.mustBeJoined(name, false)
		r.pass(2 * moment)
		r.mustBeJoined(name, true)
	}
}

func TestOneRostersWordEndsTheWaitUnlessANeighborHasDiedSince(t *testing.T) {
	for _, dies := range []bool{false, true} {
		r := newRig(t, false, near, edge)
		r.says[near], r.says[edge] = wire.Standing{Roster: 1, Unlisted: wire.SpanOf(time.Second)}, wire.Standing{Roster: 1, Unlisted: wire.SpanOf(spread)}
		if r.pass(moment); dies {
			r.lose(near, overlay.Silent)
		}
		r.pass(spread / 2)
		r.mustBeJoined("half way", !dies)
	}
}

func TestAFewFoundAFleetLaterWhileAnyHasASilentSeed(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"its own":      func(r *rig) { r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(beyond).Address}) },
		"a neighbor's": func(r *rig) { r.says[near] = wire.Standing{Unanswered: wire.SpanOf(safety.Patience)} },
	} {
		r := newRig(t, false, near)
		r.Contacts.Knocks.RecallFleet()
		r.Neighbor(near).Joining, r.says[near] = true, wire.Standing{}
		spoil(r)
		r.pass(moment)
		r.says[near] = wire.Standing{}
		r.pass(safety.Patience - time.Second)
		r.mustBeJoined(name, false)
		r.pass(2 * time.Second)
		r.mustBeJoined(name, true)
	}
}

func TestNoFleetIsFoundedUntilTheAdjacentNeighborsHaveStoppedChanging(t *testing.T) {
	r := newRig(t, false, edge)
	r.Neighbor(edge).Joining, r.says[edge], r.says[near] = true, wire.Standing{Rested: true}, wire.Standing{Rested: true}
	r.pass(spread - time.Second)
	r.meet(near)
	r.Neighbor(near).Joining = true
	r.pass(spread - time.Second)
	r.mustBeJoined("soon after a change", false)
	r.pass(2 * time.Second)
	r.mustBeJoined("in the end", true)
}

func TestAGatewayWithNoNeighborNeitherJoinsNorDenies(t *testing.T) {
	r := newRig(t, false)
	r.pass(long)
	r.mustBeJoined("alone", false)
	r.mustJudge("alone", inside, tenure.Outside)
}
