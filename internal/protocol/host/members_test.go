package host

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
)

func TestADatagramThatWasOnItsWayMakesNoTwinOfAMember(t *testing.T) {
	const foundAt = time.Minute
	l := lease{member: member{address: netip.MustParseAddrPort("10.0.0.1:7470"), foundAt: foundAt}}
	l.heardAt = foundAt + time.Second
	if l.noteRun(l.heardAt - safety.LongestRoundTrip); l.memberTwin().IsValid() {
		t.Error("a leaf that may have ended before the member began is its twin")
	}
	if l.noteRun(foundAt); !l.memberTwin().IsValid() {
		t.Error("one that has answered a call since is not")
	}
}
