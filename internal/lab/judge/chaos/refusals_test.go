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

func TestTheSearchesOpenSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	for seed, c := range map[uint64]struct {
		bug   string
		mode  Mode
		kinds []Kind
	}{
		1929:     {"n-watched-fleet-is-not-idle", Garbage, []Kind{BrokenRepair}},
		83000228: {"r061-refusals-and-repair-without-an-attempt", Garbage, []Kind{BrokenRepair}},
		99002397: {"r061-refusals-and-repair-without-an-attempt", Clean, []Kind{StaleWatch, Refusal}},
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			found := Generate(c.mode, seed, Links, Budgets, Pairs, Watchers).Run(Log{})
			knownbug.Sometimes(t, c.bug, only(t, found, c.kinds[0], c.kinds[1:]...))
		})
	}
}
