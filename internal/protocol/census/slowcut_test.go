package census_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// firstDenials cuts a share off a fleet of 17 to 40, a quarter of whose links are poor. The sides look each other up, and it returns the small one's denials.
func firstDenials(t *testing.T, seed uint64, percentOff int) []*sim.Call {
	random := rand.New(rand.NewPCG(seed, 1))
	world, nodes := convergedFrom(t, 17+random.IntN(24), seed)
	poor := []link.Profile{{DelayMs: 400}, {DelayMs: 700}, {DelayMs: 40, Loss: 0.1}}
	for _, i := range random.Perm(len(nodes))[:len(nodes)/4] {
		world.Degrade(nodes[i:i+1], poor[random.IntN(len(poor))])
	}
	world.RunFor(counted)
	var sides [2][]*sim.Node
	for place, i := range random.Perm(len(nodes)) {
		side := min(place/(len(nodes)*percentOff/100), 1)
		sides[side] = append(sides[side], nodes[i])
	}
	world.Partition(sides[0])
	cutAt := world.Now()
	var calls [2][]*sim.Call
	for gap := time.Second / 50; world.Now() < cutAt+4*time.Second; world.RunFor(gap) {
		for side, origins := range sides {
			call := sim.LookupCall(sides[1-side][random.IntN(len(sides[1-side]))].ID())
			call.Timeout, calls[side] = 10*time.Second, append(calls[side], call)
			origins[random.IntN(len(origins))].Ask(0, call)
		}
	}
	world.Await(slices.Concat(calls[:]...)...)
	return slices.DeleteFunc(calls[0], func(c *sim.Call) bool { return !denies(c) })
}

// In the first six, the origin's own count was near half, and too few neighbors had voted.
func TestTheFirstDenialsOfANearlyEvenCutAreMarkedOnPoorLinks(t *testing.T) {
	for _, seed := range []uint64{23, 50, 139, 197, 243, 523, 5333, 5334, 5335, 5336, 5337, 5338, 5339, 5340} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			denials := firstDenials(t, seed, 49)
			if len(denials) == 0 {
				t.Fatal("nobody was denied")
			}
			for _, c := range denials {
				if !c.Answer.Partitioned {
					t.Errorf("%v asked from %v to %v: %+v", c.Origin.ID(), c.Began, c.Ended, c.Answer)
				}
			}
		})
	}
}
