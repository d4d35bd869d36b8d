package safety

import (
	"testing"
	"time"
)

func TestALargeFleetsFirstRosterIsWaitedForLonger(t *testing.T) {
	for fleet, want := range map[int]time.Duration{3: Patience, 1000: Patience, 60_000: 38400 * time.Millisecond} {
		if got := BuildPatience(fleet); got != want {
			t.Errorf("among %d it is %v", fleet, got)
		}
	}
}
