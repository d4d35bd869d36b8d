package peer

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestOtherHoldersAwaitOnlyATrialThatFollowedWordOfTheSuspect(t *testing.T) {
	for _, contradicted := range []bool{false, true} {
		trial := calm(NewWatch(0))
		trial.w.challenge.FirstAt = began
		if trial.Called(fieldTrip); contradicted {
			trial.w.Contradict(began - TryGap)
		}
		if until := trial.w.AwaitedUntil(began, true); until != base.LongAgo != contradicted {
			t.Errorf("contradicted: %t, awaited until %v", contradicted, until)
		}
	}
}
