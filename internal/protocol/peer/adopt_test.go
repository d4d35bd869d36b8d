package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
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

func TestOneThatHasMadeNoTriesTakesOnlyAVerdictThatOutlastedTheLongestSilence(t *testing.T) {
	for waited, want := range map[base.Time]bool{safety.Verdict: false, 16 * time.Second: true} {
		lossy := field(always, never)
		lossy.watch.said.loss = 30
		if lossy.adopt(waited); lossy.watch.Condemned() != want {
			t.Errorf("after another's trial of %v, condemned is %v", waited, !want)
		}
	}
}
