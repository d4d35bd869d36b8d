package search

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A collector lives as long as its crowd, and would never call that member again.
func TestAQuestionThatIsLostAsATieEndsIsNotAwaitedForEver(t *testing.T) {
	const askedAt = time.Minute
	s := &search{topic: topic{role: collector, purpose: wire.List}}
	member := s.enter(1)
	member.crossed(askedAt, slowRetry)
	for after, want := range map[time.Duration]bool{slowRetry / 2: true, slowRetry: false} {
		if s.awaitsWays(member, askedAt+after) != want {
			t.Errorf("awaited after %v: %v", after, !want)
		}
	}
}
