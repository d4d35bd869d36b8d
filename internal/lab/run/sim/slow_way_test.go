package sim

import (
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func machineOfTheWay(hidden []*Node, way *Node) []*Node {
	const size = 20
	return except(way.world.Nodes()[way.Index()/size*size:][:size], hidden...)
}

// Each of these fleets has denied it.
func TestABlockedGatewayIsNotDeniedWhenTheWholeMachineOfItsWayLags(t *testing.T) {
	t.Parallel()
	seeds := []uint64{9, 10, 12, 22, 40, 49, 87, 120, 2067}
	var shown []error
	for _, seed := range seeds {
		if err := denialBesideLag(t, seed, 1, machineOfTheWay); err != nil {
			shown = append(shown, fmt.Errorf("seed %d: %w", seed, err))
		}
	}
	knownbug.AtMost(t, "s-gateway-behind-a-slow-machine-is-denied", knownbug.Rate{Most: 2, Of: len(seeds)}, shown)
}
