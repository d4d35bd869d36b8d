package join_test

import (
	"fmt"
	"net/netip"

	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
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
	r.Pass(moment)
	r.mustBeJoined("at once", true)
	r.MustJudge("at once", inside, tenure.Outside)
}

func TestAJoinWaitsForWhoeverCouldDenyIt(t *testing.T) {
	for name, c := range map[string]struct{ hold, release func(*rig) }{
		"a gateway in range that only a view lists": {
			func(r *rig) { r.Show(near, inside) },
			func(r *rig) { r.Meet(inside) },
		},
		"a neighbor that does not hold it": {
			func(r *rig) { r.Table.ApplyView(r.Neighbor(edge), &wire.Sync{Joined: true, Wanted: true}) },
			func(r *rig) { r.Show(edge) },
		},
		"a neighbor whose view may lack some": {
			func(r *rig) { r.Says[edge] = wire.Standing{Unsure: wire.SpanOf(moment / 3)} },
			func(r *rig) { clear(r.Says) },
		},
		"an obstacle that turns up once it is placed": {
			func(r *rig) {
				r.Says[edge] = wire.Standing{Unsure: wire.SpanOf(moment / 3)}
				r.Pass(moment)
				clear(r.Says)
				r.Show(near, inside)
			},
			func(r *rig) { r.Meet(inside) },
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
				r.Pass(3 * moment)
				if r.mustBeJoined("while that lasts", false); released {
					c.release(r)
					r.Pass(moment)
				} else {
					r.Pass(long) // nobody can keep a gateway out for good
				}
				r.mustBeJoined("afterwards", true)
			}
		})
	}
}

func TestAJoinerThatHasLostANeighborWaits(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Lose(edge, overlay.Silent)
	r.Pass(3 * moment)
	r.mustBeJoined("just after", false)
	r.Pass(long)
	r.mustBeJoined("in the end", true)
}

func TestAGatewayWarnsJoinersWhileItsViewMayLackSome(t *testing.T) {
	warns := func(r *rig) bool {
		var m wire.Standing
		r.Neighbor(near).Joining = true
		r.join.Describe(r.Neighbor(near), &m)
		return m.Unsure > 0
	}
	r := tenured(t, near, edge)
	calm := warns(r)
	r.Lose(edge, overlay.Silent)
	bereaved := warns(r)
	r.Pass(long)
	if later, joining := warns(r), warns(newRig(t, false, near)); calm || !bereaved || later || !joining {
		t.Errorf("it warns when calm: %v, after a death: %v, long after: %v, while joining: %v", calm, bereaved, later, joining)
	}
}

func TestAJoinIsNotHeldUpByWhatLiesOutOfRange(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Show(edge, beyond)
	r.Pass(moment)
	r.mustBeJoined("at once", true)
}

func TestAJoinWaitsForTheRostersUnlessATrustedOneHadIt(t *testing.T) {
	for name, says := range map[string][2]wire.Standing{
		"it is new to all that are trusted": {{Roster: 1, Unlisted: wire.SpanOf(spread)}, {}},
		"none is trusted":                   {{}, {}},
	} {
		r := newRig(t, false, near, edge)
		r.Says[near], r.Says[edge] = says[0], says[1]
		r.Pass(r.Self.Round)
		r.Says[near] = says[1]
		r.Pass(spread - moment)
		r.mustBeJoined(name, false)
		r.Pass(2 * moment)
		r.mustBeJoined(name, true)
	}
}

func TestOneRostersWordEndsTheWaitUnlessANeighborHasDiedSince(t *testing.T) {
	for _, dies := range []bool{false, true} {
		r := newRig(t, false, near, edge)
		r.Says[near], r.Says[edge] = wire.Standing{Roster: 1, Unlisted: wire.SpanOf(time.Second)}, wire.Standing{Roster: 1, Unlisted: wire.SpanOf(spread)}
		if r.Pass(moment); dies {
			r.Lose(near, overlay.Silent)
		}
		r.Pass(spread / 2)
		r.mustBeJoined("half way", !dies)
	}
}

func TestAFewFoundAFleetLaterWhileAnyHasASilentSeed(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"its own":      func(r *rig) { r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(beyond).Address}) },
		"a neighbor's": func(r *rig) { r.Says[near] = wire.Standing{Unanswered: wire.SpanOf(safety.Patience)} },
	} {
		r := newRig(t, false, near)
		r.Contacts.Knocks.RecallFleet()
		r.Neighbor(near).Joining, r.Says[near] = true, wire.Standing{}
		spoil(r)
		r.Pass(moment)
		r.Says[near] = wire.Standing{}
		r.Pass(safety.Patience - time.Second)
		r.mustBeJoined(name, false)
		r.Pass(2 * time.Second)
		r.mustBeJoined(name, true)
	}
}

func TestNoFleetIsFoundedUntilTheAdjacentNeighborsHaveStoppedChanging(t *testing.T) {
	r := newRig(t, false, edge)
	r.Neighbor(edge).Joining, r.Says[edge], r.Says[near] = true, wire.Standing{Rested: true}, wire.Standing{Rested: true}
	r.Pass(spread - time.Second)
	r.Meet(near)
	r.Neighbor(near).Joining = true
	r.Pass(spread - time.Second)
	r.mustBeJoined("soon after a change", false)
	r.Pass(2 * time.Second)
	r.mustBeJoined("in the end", true)
}

func TestAGatewayWithNoNeighborNeitherJoinsNorDenies(t *testing.T) {
	r := newRig(t, false)
	r.Pass(long)
	r.mustBeJoined("alone", false)
	r.MustJudge("alone", inside, tenure.Outside)
}

func TestAJoinerHasNoTenure(t *testing.T) {
	r := newRig(t, false, near, edge)
	for _, id := range []skipplus.ID{near, edge} {
		r.Says[id] = wire.Standing{Roster: 1, Unlisted: wire.SpanOf(spread)}
	}
	r.Pass(spread - time.Second)
	r.mustBeJoined("while the rosters lack it", false)
	r.MustJudge("while it is placed and not acknowledged", inside, tenure.Outside)
}

func TestNoFleetIsFoundedWhileACandidateIsUntried(t *testing.T) {
	for _, candidates := range [][]wire.Pointer{nil, repairtest.Peers(inside)} {
		r := newRig(t, false, near)
		r.Neighbor(near).Joining, r.Says[near] = true, wire.Standing{}
		r.Contacts.OnRefer(&wire.Refer{Pointers: candidates})
		r.Contacts.Review()
		r.Pass(long)
		r.mustBeJoined("with "+coretest.Names(candidates)+" to try", candidates == nil)
	}
}

func TestAJoinIsNotQuickWhileAGatewayThatWasReferredHasYetToAnswer(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Contacts.OnRefer(&wire.Refer{Pointers: repairtest.Peers(inside)})
	r.Contacts.Review()
	r.Pass(moment)
	r.mustBeJoined("before it has answered", false)
	r.Meet(inside)
	r.Contacts.Audit()
	r.Pass(moment)
	r.mustBeJoined("once it has", true)
}

func TestAJoinIsNotQuickOnceAGatewayThatWasReferredIsGivenUp(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Contacts.OnRefer(&wire.Refer{Pointers: repairtest.Peers(inside)})
	for end := r.Self.Now + safety.LongestSilence; r.Self.Now < end; {
		r.Contacts.Review()
		r.Contacts.Contact(pacer.SpareRepair)
		r.Pass(peer.TryGap)
	}
	if r.Contacts.Wanting() {
		t.Fatal("it is still waited for")
	}
	r.mustBeJoined("while it may be in a fade", false)
	r.Pass(long)
	r.mustBeJoined("after a tenure's wait", true)
}

func TestJunkOnlyDelaysAJoin(t *testing.T) {
	for seed := range uint64(50) {
		r := newRig(t, false, near, edge)
		scrambler := coretest.Scrambler(seed, r.Self.Now)
		scrambler.Scramble(&r.Tenure)
		scrambler.Scramble(&r.join)
		r.Pass(long)
		r.MustJudge(fmt.Sprint("with seed ", seed), inside, tenure.Absent)
		r.MustJudge(fmt.Sprint("with seed ", seed), near, tenure.Vetoed)
	}
}
