package client

import (
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/fernmoor"
)

// For some seconds after its revocation, an agent is isolated, and its lookups of itself run out of time.
func TestARangeKeepsTryingBesideAnAgentThatCannotFindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newSite(t, 1, 2, 3), newSite(t)
		a.Silence(2)
		b.isolate(2)
		b.busyUntil, b.busyWith = time.Now().Add(6*time.Second), "no answer in time"
		if page, err := clientOf(t, a, b).Range(t.Context(), fernmoor.Prefix(0, 0), 0); err != nil || len(page.Gateways) != 3 {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}
