package census_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

func TestAWideWallWithOneBridgeGetsNobodyDenied(t *testing.T) {
	world, nodes := converged(t, 140)
	behind, rest := nodes[21:60], slices.Concat(nodes[:20], nodes[60:])
	world.Block(behind, rest)
	world.Block(rest, behind)
	e := &exile{World: world, inside: rest, rest: behind, random: rand.New(rand.NewPCG(*seed, 0))}
	e.ask(30 * time.Second)
	e.Await(e.calls...)
	if i := slices.IndexFunc(e.calls, func(c *sim.Call) bool { return denies(c) && !c.Answer.Partitioned }); i >= 0 {
		t.Errorf("asked for %v at %v: %+v", e.calls[i].Range, e.calls[i].Began, e.calls[i].Answer)
	}
}
