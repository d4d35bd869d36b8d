package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// once does something at one time of a trial.
func once(at base.Time, do func(*Watch, *Conditions)) func(*Watch, *Conditions) {
	return func(w *Watch, c *Conditions) {
		if c.Now == began+at {
			do(w, c)
		}
	}
}

func TestAVerdictComesNoSoonerThanItsEvidence(t *testing.T) {
	const slowTrip = 2 * time.Second
	for name, test := range map[string]struct {
		each     func(*Watch, *Conditions)
		earliest base.Time
	}{
		"word through a slow helper": {func(w *Watch, _ *Conditions) {
			if w.Accused() {
				w.evidence.helperTakes = slowTrip
			}
		}, 2 * slowTrip},
		"word through the slowest of helpers": {func(w *Watch, _ *Conditions) {
			if w.Accused() {
				w.evidence.helperTakes = safety.LongestRoundTrip
			}
		}, 2 * safety.LongestRoundTrip},
		"a link that it says is full": {once(0, func(w *Watch, c *Conditions) {
			w.Synced(c.Now, &wire.Sync{Neighbor: true, Flooded: true})
		}), safety.FloodExcuse + safety.LongestFade},
		"another's verdict on one that has said that it lags": {once(0, func(w *Watch, c *Conditions) {
			w.Synced(c.Now-time.Minute, &wire.Sync{Lag: uint8(NotableLag / wire.SlackUnit)})
			c.Trial(w).Adopt(0)
		}), safety.LongestFade},
		"another's verdict, and then its own Sync": {once(0, func(w *Watch, c *Conditions) {
			c.Trial(w).Adopt(0)
			w.Synced(c.Now, &wire.Sync{})
		}), safety.LongestFade},
	} {
		trial := field(always, never)
		trial.each = test.each
		if got, at := trial.run(); got != Dead || at < test.earliest {
			t.Errorf("%s: state %d after %v, want a verdict after %v or more", name, got, at, test.earliest)
		}
	}
}

func TestNoVerdictComesAfterTheObserversOwnLinkHasFailed(t *testing.T) {
	for _, failsAt := range []base.Time{2500 * ms, 3500 * ms} {
		trial := field(always, between(failsAt, base.Never))
		trial.watch.said.slowest = uint8(safety.LongestRoundTrip / wire.SlackUnit) // so that it waits long past the closing tries
		if got, at := trial.run(); got != Abandoned {
			t.Errorf("with the failure at %v: state %d after %v", failsAt, got, at)
		}
	}
}

func TestASuspectThatHasStatedItsLossGetsTheTriesForIt(t *testing.T) {
	trial := field(always, never)
	trial.watch.said.loss = 50
	// A living one fails 20 tries once in a million.
	if got, _ := trial.run(); got != Dead || trial.watch.challenge.Tries < 20 {
		t.Errorf("state %d after %d tries", got, trial.watch.challenge.Tries)
	}
}

func TestASuspectThatWasHeardGetsManyMoreTries(t *testing.T) {
	var before uint8
	trial := field(always, never)
	trial.each = once(2*time.Second, func(w *Watch, c *Conditions) {
		before = w.challenge.Tries
		w.Heard(c.Now, 1, true)
	})
	if got, _ := trial.run(); got != Dead || trial.watch.challenge.Tries-before < heardTries {
		t.Errorf("state %d after %d more tries", got, trial.watch.challenge.Tries-before)
	}
}

// The tries before the first call may have been lost to chance or a block.
func TestAFadeThatBeginsWithTheFirstCallToOthersEndsInNoVerdict(t *testing.T) {
	for _, silence := range []base.Time{safety.LongestFade, safety.LongestSilence} {
		for callAt := 500 * ms; callAt < 3*time.Second; callAt += 20 * ms {
			trial := field(between(0, callAt+silence), never)
			trial.each = func(w *Watch, c *Conditions) {
				if c.Suspects = 30; w.Accused() && c.Now <= began+callAt {
					w.evidence.calls = 0
				}
			}
			if got, at := trial.run(); got != Alive {
				t.Errorf("with the call at %v and %v of silence: state %d after %v", callAt, silence, got, at)
			}
		}
	}
}

func TestAWayThatTurnsOutSlowerDuringATrialIsWaitedFor(t *testing.T) {
	const slow = 2 * time.Second
	trial := field(always, never)
	trial.each = func(w *Watch, c *Conditions) {
		w.gathered().detour = max(w.gathered().detour, fieldTrip)
		if c.Now >= began+time.Second {
			c.Detour = slow
		}
	}
	if got, at := trial.run(); got != Dead || at < safety.LongestFade+2*slow {
		t.Errorf("state %d after %v", got, at)
	}
}

// calm returns a neighbor's trial by an observer that has no trouble of its own.
func calm(w Watch) Trial {
	link := NewOwnLink(0)
	link.Measured(began, fieldTrip)
	c := Conditions{Now: began, Link: &link, Typical: fieldTrip, Suspects: 1}
	return c.Trial(&w)
}

func TestAPeerThatIsLossyOrMayBeJammedIsOwedMoreTries(t *testing.T) {
	usual := calm(Watch{}).triesLeft()
	for _, said := range []said{{loss: 50}, {fragile: true}} {
		if tries := calm(Watch{said: said}).triesLeft(); tries <= usual {
			t.Errorf("%+v: %d tries, where any gets %d", said, tries, usual)
		}
	}
}

func TestAnUnmeasuredPeerGetsTheLongestRoundTripWithinItsTrial(t *testing.T) {
	if last := calm(Watch{}).lastWait(); safety.Fade+last < safety.LongestRoundTrip {
		t.Errorf("the last try is waited for %v", last)
	}
}

func TestWordOfDeafnessCountsOnlyFromOneThatWasHeardAllAlong(t *testing.T) {
	for silence, believed := range map[base.Time]bool{TryGap: true, safety.LongestSilence: false} {
		w := Watch{heardAt: began - silence}
		if w.Synced(began, &wire.Sync{Deaf: true}); w.said.deaf != believed {
			t.Errorf("after %v of silence it is believed: %t", silence, w.said.deaf)
		}
	}
}

func TestATrialDoesNotExpireOnTriesThatAreStillOnTheirWay(t *testing.T) {
	trial := calm(Watch{roundTrip: safety.LongestRoundTrip})
	trial.w.challenge.FirstAt, trial.w.challenge.Tries = began, VerdictTries(0)
	if at := trial.expiresAt() - began; at < longestTrial {
		t.Errorf("it expires after %v", at)
	}
}

// The wait for witnesses outlasts that fade too, but would not give the suspect its closing tries.
func TestTheClosingTriesEndAWholeFadeAfterALateFirstCall(t *testing.T) {
	const callAt = 2 * time.Second
	trial := field(always, never)
	trial.each = func(w *Watch, c *Conditions) {
		if c.Suspects = 30; w.Accused() && c.Now <= began+callAt {
			w.evidence.calls = 0
		}
		if w.Accused() && w.evidence.closed >= closingTries && c.Now < began+callAt+safety.LongestFade {
			t.Fatalf("they are over after %v", c.Now-began)
		}
	}
	if got, at := trial.run(); got != Dead {
		t.Errorf("state %d after %v", got, at)
	}
}
