package merge_test

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// The others of its own fleet hold it again long before its first datagram has reached the seed.
func TestARestartWithAFarSeedInAnotherFleetIsNotDeniedOnceAcknowledged(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newFleets(t, seed+1, 20, 2+int(seed), seed%2 == 1)
			tie, far := f.young[0], f.old[3]
			f.Degrade([]*sim.Node{far}, link.Profile{DelayMs: 300 + 150*float64(seed)})
			f.RunFor(time.Minute)
			f.restart(tie, far)
			if !f.RunUntil(20*time.Second, func() bool { return tie.Status().Joined }) {
				t.Fatal("it is not acknowledged")
			}
			f.restarted = far
			f.mustFind(f.ask(f.old, f.young[:1], 0, 2*time.Second))
		})
	}
}
