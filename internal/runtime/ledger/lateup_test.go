package ledger

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// The gateway may have died while its word was on the way.
func TestAnUnseenDeathsSpanBeginsBeforeTheLastUpArrived(t *testing.T) {
	b := newBench(t, 1)
	b.note(watch.Stale, 0)
	b.run(9)
	b.note(watch.Up, 2)
	b.run(9)
	b.note(watch.Down, 2)
	if got := b.dark(); got != "2 6 to 18" {
		t.Errorf("got %q", got)
	}
}
