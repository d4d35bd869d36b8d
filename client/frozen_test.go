package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestAFrozenAgentOnAnotherMachineHoldsADenialForASecondAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := newSite(t, 2)
		far.frozen.Store(true)
		client, began := clientOf(t, newSite(t, 1), far), time.Now()
		client.agents[1].pulse.distant = true
		if _, err := client.Lookup(t.Context(), 3); !errors.Is(err, fernmoor.ErrNotFound) {
			t.Fatal(err)
		}
		var shown error
		if took := time.Since(began); took > time.Second {
			shown = fmt.Errorf("it took %s", took)
		}
		knownbug.Always(t, "n-frozen-remote-agent-holds-denials", shown)
	})
}

func TestWhatAnIsolatedAgentFindsSlowlyIsNotDenied(t *testing.T) {
	for _, kind := range []string{"lookups", "batch", "range"} {
		synctest.Test(t, func(t *testing.T) {
			slow := newSite(t, 2)
			slow.delay, slow.Self.Warnings = longestRoundTrip, []fernmoor.Warning{{Code: "isolated"}}
			if got := requests[kind](t.Context(), clientOf(t, newSite(t, 1), slow)); got.err != nil || !slices.Contains(got.ids, 2) {
				t.Errorf("%s: got %+v", kind, got)
			}
		})
	}
}

func TestAFirstLookupWaitsForADistantAgentThatIsCutOff(t *testing.T) {
	for _, kind := range []string{"lookup", "batch"} {
		synctest.Test(t, func(t *testing.T) {
			far := newSite(t)
			far.Members, far.roundTrip, far.Self.Warnings = []fernmoor.Peer{elsewhere(2)}, 2*twinWait, []fernmoor.Warning{{Code: "partitioned"}}
			client := clientOf(t, newSite(t, 2), far)
			client.agents[1].pulse.distant = true
			if _, err := endings[kind](t.Context(), client); !errors.Is(err, fernmoor.ErrConflict) {
				t.Errorf("%s: got %v", kind, err)
			}
		})
	}
}
