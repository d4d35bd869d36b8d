package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// For some seconds after its revocation, an agent is isolated, and its lookups of itself run out of time.
func TestARangeKeepsTryingBesideAnAgentThatCannotFindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.busyUntil, b.busyWith = time.Now().Add(never), "no answer in time"
		client, began := clientOf(t, a, b), time.Now()
		var shown error
		if _, err := client.Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil && time.Since(began) < client.patience()/2 {
			shown = fmt.Errorf("it gave up after %v: %w", time.Since(began), err)
		}
		knownbug.Always(t, "n-revoked-agent-ends-a-range-early", shown)
	})
}
