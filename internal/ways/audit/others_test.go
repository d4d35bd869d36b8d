package audit

import (
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestAColumnOfAddressesOrSIMNumbersStopsNoAudit(t *testing.T) {
	const start = "Gateway ID,Address\n0101000000000001,"
	if _, err := read(start + "10.0.0.2\n"); err != nil {
		t.Fatal(err)
	}
	for _, cell := range []string{"fd12:3456:789a:1001::2", "8944 1000 3012 3450 789"} {
		_, err := read(start + cell + "\n")
		knownbug.Always(t, "n-audit-refuses-ipv6-and-sim-columns", err)
	}
}
