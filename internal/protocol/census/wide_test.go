package census_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// One wall stands until any veto that is not renewed has lapsed. Whether the first verdicts outrun the vetoes depends on the fleet, so more are played that far.
func TestAWideWallWithOneBridgeGetsNobodyDenied(t *testing.T) {
	t.Run("lasting", func(t *testing.T) { testWideWall(t, *seed, 30*time.Second) })
	for fleet := range uint64(5) {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) { testWideWall(t, *seed+1+fleet, 5*time.Second) })
	}
}

func testWideWall(t *testing.T, seed uint64, asked time.Duration) {
	world, nodes := convergedFrom(t, 140, seed)
	behind, rest := nodes[21:60], slices.Concat(nodes[:20], nodes[60:])
	world.Block(behind, rest)
	world.Block(rest, behind)
	e := &exile{World: world, inside: rest, rest: behind, random: rand.New(rand.NewPCG(seed, 0))}
	e.ask(asked)
	e.Await(e.calls...)
	if i := slices.IndexFunc(e.calls, func(c *sim.Call) bool { return denies(c) && !c.Answer.Partitioned }); i >= 0 {
		t.Errorf("asked for %v at %v: %+v", e.calls[i].Range, e.calls[i].Began, e.calls[i].Answer)
	}
}
