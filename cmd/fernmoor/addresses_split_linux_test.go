package main

import (
	"slices"
	"testing"
	"time"
)

// The sites share a subnet, and no address occurs twice.
func TestAGatewayWithOnlyASplitLANIsFoundOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	fleet, inner := flatSites(t, "10.9.0", 10, 20, 30)
	fleet.awaitJoins()
	settled := func(m *machine) bool {
		return m.warns("unreachable_address") || !slices.Contains([]string{"not_found", "retry"}, fleet[0].find(m.id))
	}
	for end := time.Now().Add(20 * time.Second); len(inner) > 0 && time.Now().Before(end); time.Sleep(time.Second) {
		inner = slices.DeleteFunc(inner, settled)
	}
	if len(inner) > 0 {
		t.Errorf("%d are not found, and do not say why: %s", len(inner), inner[0].get("/v1/status"))
	}
}
