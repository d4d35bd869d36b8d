package merge_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A large fleet spares the seeds that its returners have in common. One that leads to another fleet must still be called in time.
func TestAReturnerOfALargeFleetIsNotDeniedByItsSeedsFleet(t *testing.T) {
	for name, c := range map[string]struct{ fleet, returners, withSeed int }{
		"alone among hundreds":  {300, 1, 1},
		"alone among thousands": {1030, 1, 1},
		"a whole feeder":        {1030, 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleets(t, 1, c.fleet, 4, false)
			common, far, returners := f.old[0], f.young[0], f.old[100:][:c.returners]
			ties := returners[c.returners-c.withSeed:]
			f.Degrade([]*sim.Node{far}, link.Profile{DelayMs: 400})
			for _, n := range returners {
				n.Stop()
			}
			f.RunFor(5 * time.Second)
			for _, n := range returners {
				seeds := []netip.AddrPort{common.Address()}
				if slices.Contains(ties, n) {
					seeds = append(seeds, far.Address())
				}
				n.Start(seeds...)
			}
			joined := func(n *sim.Node) bool { return n.Status().Joined }
			if !f.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(ties, joined) }) {
				t.Fatal("none is acknowledged")
			}
			f.restarted = far
			for _, call := range f.ask(f.young, ties[slices.IndexFunc(ties, joined):][:1], 0, 2*time.Second) {
				if call.Answer.Outcome == search.NotFound || call.Answer.Outcome == search.Complete && len(call.Answer.Members) == 0 {
					t.Fatalf("%v asked for %v at %v: %+v", call.Origin.ID(), call.Range, call.Began, call.Answer)
				}
			}
		})
	}
}
