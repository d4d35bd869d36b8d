package health_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestAMemberThatWasPausedIsNotToldToBeALeaf(t *testing.T) {
	f := newLeafFleet(t)
	for i, n := range f.members[:7] {
		n.Pause()
		f.RunFor(time.Duration(8+i) * time.Second)
		n.Resume()
		for range 100 {
			if f.RunFor(100 * time.Millisecond); slices.Contains(n.Status().Warnings, base.Warning{Code: base.WarnHostsOnly}) {
				t.Fatalf("after %d s, it warns %v", 8+i, n.Status().Warnings)
			}
		}
		f.RunFor(time.Minute)
	}
}
