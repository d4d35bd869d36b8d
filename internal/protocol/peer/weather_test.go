package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestHowManyMissedTriesMakeASuspect(t *testing.T) {
	heard := func(t Trial) { t.w.challenge.Tries = 2; t.w.Synced(began, &wire.Sync{}) }
	for name, test := range map[string]struct {
		change func(Trial)
		want   uint8
	}{
		"on a good link":                  {func(Trial) {}, 3},
		"in a storm":                      {func(t Trial) { t.c.Storm = true }, 2},
		"in a lucky spell of bad weather": {func(t Trial) { t.c.Storm, t.c.Loss, t.c.UsualLoss = true, 0.05, 0.12 }, 5},
		"if it was heard meanwhile":       {heard, 5},
		"if another misses it too":        {func(t Trial) { heard(t); t.w.Report() }, 3},
		"beside a jam":                    {func(t Trial) { t.c.Jams = 2 }, 8},
		"beside a jam, with another":      {func(t Trial) { t.c.Jams = 2; t.w.Report() }, 3},
	} {
		trial := calm(Watch{})
		if test.change(trial); trial.DoubtTries() != test.want {
			t.Errorf("%s: %d, want %d", name, trial.DoubtTries(), test.want)
		}
	}
}

func TestAShortVerdictHoldsOnceTheTriesFromHereHaveOutlastedTheSilence(t *testing.T) {
	const told = 2100 * ms
	trial := field(always, never)
	trial.watch.said = said{steady: true, steadyWays: true, loss: 15}
	trial.each = func(w *Watch, c *Conditions) {
		if c.Now == began+told {
			c.Trial(w).Adopt(wire.SpanOf(2 * time.Second))
		}
	}
	state, at := trial.run()
	if silence := safety.SteadyFade + safety.SpeakingUp; state != Dead || !trial.watch.Condemned() || at < silence || at > silence+200*ms {
		t.Errorf("state %d after %v", state, at)
	}
}

func TestAccusersShareTheTriesThatAJamCallsFor(t *testing.T) {
	for name, test := range map[string]struct {
		sought, narrow bool
		from, to       base.Time
	}{
		"alone":                           {false, false, 10 * time.Second, 11 * time.Second},
		"with another":                    {true, false, 5 * time.Second, 7 * time.Second},
		"with another, and itself jammed": {true, true, 10 * time.Second, 11 * time.Second},
	} {
		trial := field(always, never)
		trial.watch.sought = test.sought
		trial.each = func(_ *Watch, c *Conditions) { c.Jams, c.Narrow = 2, test.narrow }
		if state, at := trial.run(); state != Dead || at < test.from || at > test.to {
			t.Errorf("%s: state %d after %v", name, state, at)
		}
	}
}

func TestLightLossChokesOnlyAFullLink(t *testing.T) {
	for stated, want := range map[said]bool{
		{fragile: true, loss: 15}:                false,
		{fragile: true, loss: 15, flooded: true}: true,
		{fragile: true, loss: 30}:                true,
	} {
		if stated.Choked() != want {
			t.Errorf("%+v should be choked: %v", stated, want)
		}
	}
}

func TestOnlyADistantWitnessGetsMoreTimeForANarrowSuspect(t *testing.T) {
	for slowest, more := range map[uint8]base.Time{0: 0, 19: 0, 55: time.Second} {
		wide, narrow := field(always, never), field(always, never)
		wide.watch.said, narrow.watch.said = said{slowest: slowest}, said{slowest: slowest, cost: 20}
		_, sooner := wide.run()
		if _, later := narrow.run(); later-sooner != more {
			t.Errorf("with a witness at %v it gets %v more, want %v", period(slowest), later-sooner, more)
		}
	}
}
