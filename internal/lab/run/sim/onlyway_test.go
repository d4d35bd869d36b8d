package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var onlyWayRuns = flag.Uint64("only-way-runs", 4, "how many times each fault of an only way is drawn")

// P8 counts the faults of a gateway's only way as its own. Each run draws when the fault begins, and who else dies meanwhile.
func TestOneFaultOfTheOnlyWayGetsNobodyDenied(t *testing.T) {
	narrow := link.Profile{DelayMs: 11, JitterMs: 109, KbitS: 64, QueueMs: FieldLink.QueueMs}
	for name, way := range map[string]onlyWay{
		"field fades":     {FieldLink, 1, safety.LongestFade},
		"narrow fades":    {narrow, 1, safety.LongestFade},
		"satellite fades": {farLink(750 * time.Millisecond), 1, safety.LongestFade},
		"field loses":     {FieldLink, 0.3, 6 * time.Second},
	} {
		for seed := range *onlyWayRuns {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				way.play(t, seed)
			})
		}
	}
}

// onlyWay is the link of the one gateway that a block leaves another, and a loss that lasts for a while there.
type onlyWay struct {
	link  link.Profile
	loss  float64
	lasts time.Duration
}

func (w onlyWay) play(t *testing.T, seed uint64) {
	const size, blockAt, askedFor = 70, time.Second, 7 * time.Second
	random := rand.New(rand.NewPCG(seed, 0))
	around := func(at time.Duration) time.Duration { return time.Duration(random.Int64N(int64(2 * at))) }
	f, nodes := newFleet(t, Settings{Seed: seed, Unsteady: []float64{0, 0, 0.1, 1}[seed%4]}, size)
	way := nodes[random.IntN(size)]
	setLink(way, w.link)
	f.must(f.Converge(nodes))
	near := except(neighborsOf(way, nodes), way)
	subject := near[random.IntN(len(near))]
	others := except(nodes, way, subject)
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })

	var mend func()
	faultAt, dead := around(blockAt), others[:[]int{0, 3, size / 5}[seed%3]]
	steps := []step{
		{blockAt, func() { f.cut([]*Node{subject}, others) }},
		{faultAt, func() { mend = f.Degrade([]*Node{way}, link.Profile{Loss: w.loss}) }},
		{faultAt + w.lasts, func() { mend() }},
	}
	for _, n := range dead {
		steps = append(steps, step{around(blockAt), n.PowerCut})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return int(a.at - b.at) })
	began, calls := f.Now(), f.schedule(askedFor, 20, others[len(dead):], *LookupCall(subject.ID()))
	for _, s := range steps {
		f.RunTo(began + s.at)
		s.do()
	}
	f.RunTo(began + askedFor)
	for _, call := range calls {
		if call.Answer.Outcome == search.NotFound {
			t.Fatalf("%v was denied %v after the block, with the fault of %v at %v", subject.ID(), call.Ended-began-blockAt, way.ID(), faultAt-blockAt)
		}
	}
}
