package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// denialBesideLag leaves a district one way, and has some gateways run only once in each turn.
func denialBesideLag(t *testing.T, seed uint64, districtSize int, slowOnes func(district []*Node, way *Node) []*Node) error {
	const size, period, perSecond = 160, 14 * time.Second, 20
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(nodes))
	random := rand.New(rand.NewPCG(seed, 0))
	district := nodes[40+random.IntN(60):][:districtSize]
	ways := except(neighborsOf(district[random.IntN(districtSize)], nodes), district...)
	way, turn := ways[random.IntN(len(ways))], []time.Duration{rareTurn, rareTurn * 2 / 3, rareTurn * 2 / 5}[seed%3]
	slow, rest := slowOnes(district, way), except(except(nodes, district...), way)
	f.slowDown(slow, turn)
	f.cut(district, rest)
	var calls []*Call
	for i := range int(period/time.Second) * perSecond {
		calls = append(calls, LookupCall(district[i%districtSize].ID()))
		rest[random.IntN(len(rest))].Ask(f.Now()+time.Duration(i)*time.Second/perSecond, calls[i])
	}
	f.runRarely(slow, turn, period+4*time.Second)
	return denialAmong(f.finish(calls))
}

func TestADistrictIsSeldomDeniedIfItOrItsOnlyWayIsShortOfCPU(t *testing.T) {
	const seeds, districtSize = 9, 20
	for name, c := range map[string]struct {
		slowOnes func([]*Node, *Node) []*Node
		most     int
	}{
		"the way":      {func(_ []*Node, way *Node) []*Node { return []*Node{way} }, 2},
		"the district": {func(district []*Node, _ *Node) []*Node { return district }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var shown []error
			for seed := uint64(9); seed < 9+seeds; seed++ {
				if err := denialBesideLag(t, seed, districtSize, c.slowOnes); err != nil {
					shown = append(shown, fmt.Errorf("seed %d: %w", seed, err))
				}
			}
			knownbug.AtMost(t, "s-district-beside-lag-is-denied", knownbug.Rate{Most: c.most, Of: seeds}, shown)
		})
	}
}
