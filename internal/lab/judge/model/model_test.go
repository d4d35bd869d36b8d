package model

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

var deep = flag.Bool("deep", false, "also run the searches that take minutes")

// check is a search that has yet to be told what to leave out.
type check struct {
	name string
	run  func(without Clause) Result
}

// less leaves a clause out of every run of the search.
func (c check) less(clause Clause) check {
	return check{fmt.Sprintf("%s less %#x", c.name, clause), func(without Clause) Result { return c.run(without | clause) }}
}

func ofTenure(f Fleet) check {
	return check{fmt.Sprintf("%+v", f), func(without Clause) Result { return CheckTenure(f, without) }}
}

func ofRosters(f Rosters) check {
	return check{fmt.Sprintf("%+v", f), func(without Clause) Result { return CheckRoster(f, without) }}
}

func ofMerge(f Merge) check {
	return check{fmt.Sprintf("%+v", f), func(without Clause) Result { return CheckMerge(f, without) }}
}

var (
	fade       = ofTenure(Fleet{Roles: "aAJ", Fades: 1})
	deafness   = ofTenure(Fleet{Roles: "aAJ", Deafness: 1})
	block      = ofTenure(Fleet{Roles: "aAAA", Block: true, Fades: 1, Crashes: 1})
	manyWays   = block.less(VetoOutlastsVerdicts)
	lapsed     = ofTenure(Fleet{Roles: "aAAJ", Block: true, Crashes: 1, WaitsInPlace: true})
	blockJoin  = ofTenure(Fleet{Roles: "aAJ", Block: true, Fades: 1})
	blockCrash = ofTenure(Fleet{Roles: "aAAA", Block: true, Crashes: 1})
	displaced  = ofTenure(Fleet{Roles: "aAAJ", Block: true})
	givenUp    = ofTenure(Fleet{Roles: "aAAJ", Block: true, Fades: 1})
	crash      = ofTenure(Fleet{Roles: "aAAJ", Crashes: 1})
	crashFade  = ofTenure(Fleet{Roles: "aAAJ", Crashes: 1, Fades: 1}).less(WaitAfterSilence) // either wait covers it
	joiners    = ofTenure(Fleet{Roles: "aAJJ"})
	restart    = ofRosters(Rosters{Gateways: 4, Neighbors: 2, Crashes: 2})
	blackout   = ofRosters(Rosters{Gateways: 4, Neighbors: 1, Blackout: true})
	merge      = ofMerge(Merge{Gateways: 3, IDs: 6})
	crowd      = ofMerge(Merge{Gateways: 3, IDs: 6, Unfounded: true})
)

func TestNoAcknowledgedGatewayIsDenied(t *testing.T) {
	checks := []check{
		fade, deafness, block, manyWays, lapsed, blockJoin, blockCrash, displaced, givenUp, crash, crashFade, joiners, restart, blackout, merge, crowd,
		ofTenure(Fleet{Roles: "aAAJ", Crashes: 1, Fades: 1}),
		ofTenure(Fleet{Roles: "aAJ", Crashes: 1, Returns: 1, Fades: 1}),
		ofTenure(Fleet{Roles: "jAJ", Crashes: 1, Returns: 1}),
		ofTenure(Fleet{Roles: "jAAJ"}),
		ofTenure(Fleet{Roles: "aAAA", Crashes: 2, Returns: 1}),
		ofTenure(Fleet{Roles: "aAAAJ"}),
		ofMerge(Merge{Gateways: 3, IDs: 6, TwoBridges: true}),
		ofMerge(Merge{Gateways: 3, IDs: 6, TwoBridges: true, Unfounded: true}),
	}
	if *deep {
		checks = append(checks,
			ofTenure(Fleet{Roles: "aJJJ"}),
			ofTenure(Fleet{Roles: "aAAJ", Fades: 1}),
			ofTenure(Fleet{Roles: "aAAJ", Deafness: 1}),
			ofTenure(Fleet{Roles: "aAAJ", Crashes: 1, Returns: 1}),
			ofTenure(Fleet{Roles: "aAJJ", Crashes: 1}),
			ofTenure(Fleet{Roles: "aAAJJ"}),
			ofTenure(Fleet{Roles: "aAAAJ", Crashes: 1}),
			ofTenure(Fleet{Roles: "aAAAA", Crashes: 1, Returns: 1}),
			ofTenure(Fleet{Roles: "aAAAA", Crashes: 1, Block: true}),
			ofRosters(Rosters{Gateways: 4, Neighbors: 2, Crashes: 1, Blackout: true}),
			ofMerge(Merge{Gateways: 4, IDs: 8}),
			ofMerge(Merge{Gateways: 4, IDs: 8, Unfounded: true}),
		)
	}
	for _, c := range checks {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			result := c.run(0)
			if t.Logf("%d states", result.States); result.Counterexample != nil {
				t.Fatal(strings.Join(result.Counterexample, "\n"))
			}
			if !result.Answers || !result.Joins && strings.ContainsAny(c.name, "jJ") {
				t.Errorf("it is safe only because it does nothing: %+v", result)
			}
		})
	}
}

// Each of these searches is safe with every clause, as the test above shows.
func TestEachClauseAndAssumptionIsNeeded(t *testing.T) {
	needs := map[Clause]check{
		VetoByViews: blockJoin, VetoOutlastsViews: block, VetoOutlastsListers: blockCrash, VetoOutlastsVerdicts: block.less(VetoOfWitnesses),
		VetoOfWitnesses: manyWays, VetoOfNewViews: manyWays, ConsentLapses: lapsed, HeldThroughout: lapsed,
		FormerNeighbors: crash, RestartAfterDeafness: deafness,
		WaitForPlace: fade, WaitForReferrals: displaced, WaitAfterSilence: givenUp,
		WaitAmongJoiners: joiners, WaitAfterLoss: fade, WaitAfterOwnLoss: crashFade,
		WaitForSpread: restart, WaitWithoutRoster: blackout, WaitAfterPull: blackout, WaitAgainAfterLoss: restart, DistrustDisk: blackout,
		StrangerIsASign: merge, NameJoiners: crowd, SignsWhilePulling: merge, SeekWhileShort: merge, PullsGoOn: merge,
		RepairInTime: crash, FadesEndInTime: fade, SpreadInTime: restart,
	}
	for clause := Clause(1); clause <= SpreadInTime; clause <<= 1 {
		if run := needs[clause].run(clause).Counterexample; run == nil {
			t.Errorf("%s is safe without the clause %#x", needs[clause].name, clause)
		} else {
			t.Logf("without %#x: %s", clause, strings.Join(run, "; "))
		}
	}
}

func TestThePatternsHaveTheRangesOfAnyBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 3; size <= 5; size++ {
		var known []ranges
		for _, bits := range patterns(size) {
			known = append(known, rangesOf(bits))
		}
		for range 2000 {
			bits := make([]skipplus.Bits, size)
			for i := range bits {
				bits[i] = skipplus.Bits(random.Uint64())
			}
			if !slices.Contains(known, rangesOf(bits)) {
				t.Fatalf("none of %d patterns is like %v", len(known), bits)
			}
		}
	}
}
