package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAStatedStallCountsInFullOnlyWhileAnotherExpectsAsMuch(t *testing.T) {
	const stated = 12 * time.Second
	for other, want := range map[time.Duration]time.Duration{0: safety.LoneStall, 6 * time.Second: 6 * time.Second, safety.LongestStall: stated} {
		w, c := NewWatch(0), Conditions{}
		w.Synced(0, &wire.Sync{Lag: uint8(time.Second / wire.SlackUnit), Stall: uint8(stated / wire.StallUnit)})
		c.Shortages.Hear(0, &w)
		c.Shortages.Add(Shortage{NotableLag, other})
		if got := c.Trial(&w).stall(); got != want {
			t.Errorf("beside one that expects %v, it gets %v", other, got)
		}
	}
}
