package node

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// On such links a site confirmed a revocation 7 s after it was cut off.
func TestSilentWitnessesAreAwaitedLongerOnSlowLinks(t *testing.T) {
	h := hearing{witnesses: []*witness{{heard: true}, {}}}
	neighbors := []gateway.Neighbor{{RoundTrip: time.Second}, {RoundTrip: time.Millisecond}, {RoundTrip: time.Second}}
	if longer := h.silenceTakes(neighbors); longer < 15*time.Second {
		t.Errorf("it waits %v longer", longer)
	}
	if h.witnesses[1].heard = true; h.silenceTakes(neighbors) != 0 {
		t.Error("it waits longer though all have answered")
	}
}
