package peer

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

func TestOneThatHasMadeNoTriesTakesOnlyAVerdictThatOutlastedTheLongestSilence(t *testing.T) {
	for waited, want := range map[base.Time]bool{safety.Verdict: false, 16 * time.Second: true} {
		lossy := field(always, never)
		lossy.watch.said.loss = 30
		if lossy.adopt(waited); lossy.watch.Condemned() != want {
			t.Errorf("after another's trial of %v, condemned is %v", waited, !want)
		}
	}
}
