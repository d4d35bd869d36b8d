package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Each origin asked the pair about each member, and repair filled it with edges that it could not carry.
func TestRangesCrossTheOnePairOfALoadedDistrict(t *testing.T) {
	const size, proofTakes, asking, gap = 80, 15 * time.Second, 25 * time.Second, 50 * time.Millisecond
	const lookupsPerRange = 4
	f, nodes := convergedFleet(t, size)
	town, feeder := nodes[30:42], nodes[24:48]
	rest := except(nodes, town...)
	inner := town[len(town)/2]
	outer := neighborsOf(inner, rest)[0]
	f.cut(except(town, inner), rest)
	f.cut([]*Node{inner}, except(rest, outer))

	random, origins := rand.New(rand.NewPCG(1, 0)), except(rest, outer)
	var vigils []*vigil
	for turn := range asking / gap {
		origin := origins[random.IntN(len(origins))]
		if turn%(lookupsPerRange+1) > 0 {
			member := town[random.IntN(len(town))]
			f.insistFrom(origin, member, LookupCall(member.ID()), longestRefusal)
		} else if v := f.insistFrom(origin, feeder[0], RangeCall(skipplus.Range{From: feeder[0].ID(), To: feeder[len(feeder)-1].ID()}), longestRefusal); turn*gap >= proofTakes {
			vigils = append(vigils, v)
		}
		f.RunFor(gap)
	}
	if err := f.lateness(vigils); err != nil {
		t.Error(err)
	}
	for _, v := range vigils {
		if answer := v.call.Answer; answer.Outcome == search.Complete && len(answer.Members) != len(feeder) {
			t.Errorf("a complete range has %d of %d members", len(answer.Members), len(feeder))
		}
	}
}
