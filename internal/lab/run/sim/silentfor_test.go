package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// One pair ties a district to its fleet, so most who could deny a gateway there have lost it long before it dies.
func TestSilenceIsNotCountedFromTheStartOfABlock(t *testing.T) {
	const slack = time.Second // a try that is missed may have left before the death
	for _, seed := range []uint64{8, 17, 38, 53} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			f, nodes := newFleet(t, Settings{Seed: seed}, 48)
			f.must(f.Converge(nodes))
			f.RunFor(30 * time.Second)
			district := nodes[20:][:4+random.IntN(12)]
			draw := func(from []*Node) *Node { return from[random.IntN(len(from))] }
			dying, rest := draw(district), except(nodes, district...)
			f.cut(except(district, draw(except(district, dying))), rest)
			f.cut(district, except(rest, draw(rest)))
			calls := f.schedule(35*time.Second, 5, except(nodes, dying), *LookupCall(dying.ID()))
			f.RunFor(time.Duration(5+random.IntN(8)) * time.Second)
			[]func(){dying.Stop, dying.PowerCut}[seed%2]()
			diedAt := f.Now()
			for _, c := range f.finish(calls) {
				if a := c.Answer; a.Outcome == search.NotFound && c.Began >= diedAt && !a.Partitioned && a.SilentFor > c.Ended-diedAt+slack {
					t.Fatalf("it is said to be silent for %v after %v", a.SilentFor, c.Ended-diedAt)
				}
			}
		})
	}
}

func TestSilenceIsNotCountedThroughACutThatHasHealed(t *testing.T) {
	f, nodes := convergedFleet(t, 20)
	f.RunFor(30 * time.Second)
	district := nodes[7:13]
	dying, rest := district[2], except(nodes, district...)
	mend := f.cut(district, rest)
	f.RunFor(30 * time.Second)
	dying.PowerCut()
	diedAt := f.Now()
	f.RunFor(time.Second / 2)
	mend()
	f.RunFor(30 * time.Second)
	for _, c := range f.finish(f.schedule(4*time.Second, 5, except(nodes, dying), *LookupCall(dying.ID()))) {
		if a := c.Answer; a.Outcome != search.NotFound || a.SilentFor > c.Ended-diedAt {
			t.Fatalf("%v, and said to be silent for %v after %v", a.Outcome, a.SilentFor, c.Ended-diedAt)
		}
	}
}
