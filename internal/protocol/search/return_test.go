package search_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// The tie lapses while the district is off, and the far side has to learn of it anew.
func TestADistrictThatReturnsBehindAPairIsNotDeniedOnceAcknowledged(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
			sides, ends := districtOf36(0, blockedDistrict{}).block(t, world, random)
			hidden, far := sides[0], allBut(sides[1], ends...)
			if seed%2 == 0 {
				hidden = allBut(hidden, ends...)
			}
			world.RunFor(15 * time.Second)
			for _, n := range hidden {
				n.Stop()
			}
			world.RunFor(25 * time.Second)
			for _, n := range hidden {
				n.Start(far[0].Address(), far[len(far)-1].Address())
			}
			var requests []districtRequest
			for began := world.Now(); world.Now() < began+18*time.Second; world.RunFor(100 * time.Millisecond) {
				n := hidden[random.IntN(len(hidden))]
				if n.Status().Joined {
					r := districtRequest{Call: sim.LookupCall(n.ID()), origin: far[random.IntN(len(far))], living: 1}
					r.askedAt = world.Now() - began
					r.origin.Ask(0, r.Call)
					requests = append(requests, r)
				}
			}
			world.RunFor(4 * time.Second)
			if err := denials(requests); err != nil || len(requests) == 0 {
				t.Errorf("of %d: %v", len(requests), err)
			}
		})
	}
}
