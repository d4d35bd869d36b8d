package pacer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestALocalNetworkStaysOneWhileItsMachinesAreBusy(t *testing.T) {
	link := timing{floor: base.DefaultRound}
	for _, step := range []struct {
		ms    time.Duration
		local bool
	}{{20, false}, {1, true}, {20, true}, {80, false}, {20, false}} {
		for range 50 {
			link.Observe(step.ms * time.Millisecond)
		}
		if link.Local() != step.local {
			t.Fatalf("at %d ms, local is %v", step.ms, link.Local())
		}
	}
}
