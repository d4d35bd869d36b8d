package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAVerdictWaitsForTheWorstOfFewWays(t *testing.T) {
	const slow = 800 * ms
	few := func(suspects int) func(*Watch, *Conditions) {
		return func(w *Watch, c *Conditions) {
			c.Suspects, w.gathered().detour = suspects, slow
		}
	}
	indirect := func(w *Watch, c *Conditions) {
		if c.Now == began+time.Second {
			w.HeardIndirectly()
		}
		if c.Now > began+time.Second {
			c.Trial(w).Adopt(0)
		}
	}
	for name, test := range map[string]struct {
		each     func(*Watch, *Conditions)
		from, to base.Time
	}{
		"a call, a fade and a call":            {few(1), 2500*ms + 4*slow, 6500 * ms},
		"and the fade of another suspect":      {few(2), 5*time.Second + 4*slow, 9 * time.Second},
		"a slow witness after a fade":          {func(w *Watch, _ *Conditions) { w.said.slowest = 16 }, 2500*ms + 5*slow/2, 5500 * ms},
		"one behind a block, despite others":   {indirect, 6 * time.Second, 7500 * ms},
		"ways that only the storm has thinned": {func(_ *Watch, c *Conditions) { c.Detour = slow }, 3300 * ms, 3400 * ms},
	} {
		trial := field(always, never)
		trial.each = test.each
		if got, at := trial.run(); got != Dead || at < test.from || at > test.to {
			t.Errorf("%s: state %d after %v, want a verdict after %v to %v", name, got, at, test.from, test.to)
		}
	}
}

func TestAnothersVerdictDoesNotWaitForTheNextOfManySlowTries(t *testing.T) {
	const toldAt = 1960 * ms
	trial := field(always, never)
	trial.each = func(w *Watch, c *Conditions) {
		c.Narrow = true
		if c.Now == began+toldAt {
			c.Trial(w).Adopt(0)
		}
	}
	if got, at := trial.run(); got != Dead || at > toldAt+20*ms {
		t.Errorf("state %d after %v", got, at)
	}
}

func TestAGatewayThatOnlyOneStillAnswersWaitsASecondFade(t *testing.T) {
	trial := field(always, never)
	trial.each = func(_ *Watch, c *Conditions) { c.Suspects, c.Hemmed = 20, true }
	if got, at := trial.run(); got != Dead || at < 5500*ms || at > 6500*ms {
		t.Errorf("state %d after %v", got, at)
	}
}

func TestAPeerThatIsHeardAndLosesTriesIsKeptAsLongAsAFloodedOne(t *testing.T) {
	trial := field(always, never)
	trial.each = func(w *Watch, c *Conditions) {
		if c.Now%(500*ms) == 0 {
			w.Synced(c.Now, &wire.Sync{Loss: 30})
			w.Heard(c.Now, uint32((c.Now-began)/ms), true)
		}
	}
	if got, at := trial.run(); got != Abandoned || at < 2*safety.Patience {
		t.Errorf("state %d after %v", got, at)
	}
}
