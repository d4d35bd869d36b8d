package client

import (
	"errors"
	"fmt"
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
