package audit

import (
	"net/netip"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestATwinWithNoAddressIsSaidToBeBehindNAT(t *testing.T) {
	result := fernmoor.Result{ID: 1, Err: fernmoor.ErrConflict}
	result.Conflict = []fernmoor.Peer{{ID: 1, Address: netip.MustParseAddrPort("10.0.0.1:7470")}, {ID: 1}}
	if note := findingOf(result).Note; !strings.HasSuffix(note, "at 10.0.0.1:7470 and behind NAT") {
		t.Errorf("got %q", note)
	}
}
