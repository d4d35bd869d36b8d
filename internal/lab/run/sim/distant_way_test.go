package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// besideDistant returns a settled fleet, one gateway of it with a long round trip, and a drawn neighbor of that.
func besideDistant(t *testing.T, seed uint64, roundTrip time.Duration) (f fleet, distant, subject *Node) {
	const size = 100
	random := rand.New(rand.NewPCG(seed, 0))
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(nodes))
	distant = nodes[size/4+random.IntN(size/2)]
	setLink(distant, farLink(roundTrip))
	f.RunFor(time.Minute + time.Duration(random.Int64N(int64(2*time.Second))))
	near := except(neighborsOf(distant, nodes[size/10:size-size/10]), distant)
	return f, distant, near[random.IntN(len(near))]
}

func TestAGatewayThatOnlyADistantOneReachesIsNotDenied(t *testing.T) {
	for name, block := range map[string]func(f fleet, inside, outside []*Node){
		"both ways": func(f fleet, inside, outside []*Node) { f.cut(inside, outside) },
		"inward":    func(f fleet, inside, outside []*Node) { f.Block(outside, inside) },
		"outward":   func(f fleet, inside, outside []*Node) { f.Block(inside, outside) },
	} {
		for seed := range *onlyWayRuns {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				const askedFor = 15 * time.Second
				f, distant, subject := besideDistant(t, seed, []time.Duration{3000, 3000, 2200}[seed%3]*time.Millisecond)
				// In half the runs, the next gateway is behind the block too. In half, nobody asks until the probes have found it.
				inside := except(f.Nodes()[subject.Index():subject.Index()+1+int(seed%2)], distant)
				outside := except(except(f.Nodes(), inside...), distant)
				began := f.Now()
				block(f, inside, outside)
				f.RunFor(time.Duration(seed/2%2) * 3 * time.Second)
				calls := f.schedule(askedFor, 20, outside, *LookupCall(subject.ID()))
				f.RunFor(askedFor)
				for _, call := range calls {
					if call.Answer.Outcome == search.NotFound {
						t.Fatalf("%v was denied %v after the block", subject.ID(), call.Ended-began)
					}
				}
			})
		}
	}
}
