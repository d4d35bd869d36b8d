package chaos

import (
	"errors"
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// Each of these has an absent id asked for just after faults, in a small fleet on slow links.
func TestNothingIsRefusedForLongNearASlowGateway(t *testing.T) {
	t.Parallel()
	var shown error
	for _, seed := range []uint64{251, 264, 308, 428} {
		if err := only(t, Generate(Clean, seed, Links).Run(Log{}), Refusal); err != nil {
			shown = errors.Join(shown, fmt.Errorf("seed %d: %w", seed, err))
		}
	}
	knownbug.Sometimes(t, "k19-refusals-near-a-slow-gateway", shown)
}
