package ledger

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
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
	var shown error
	switch got := b.dark(); got {
	case "2 9 to 18":
		shown = errors.New("it begins as that arrived")
	case "2 6 to 18":
	default:
		t.Fatalf("got %q", got)
	}
	knownbug.Always(t, "n-span-begins-after-a-late-up", shown)
}
