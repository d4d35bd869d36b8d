package ledger

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASilentLeafsOutageIsDatedBetweenItsLastWordAndItsDenial(t *testing.T) {
	const silentFor = 5 * time.Minute
	b := newBench(t, 1)
	b.run(600)
	down := watch.Event{Kind: watch.Down, Gateway: wire.Pointer{ID: 1}, Reason: watch.ReasonSilent}
	down.SilentFor = silentFor
	b.watch.Note(down, b.now)
	var dates []Date
	for death := range b.Deaths(Dark, 0, nil) {
		dates = append(dates, death.Date)
	}
	if len(dates) != 1 || dates[0].Witnessed || !dates[0].After.Equal(b.now.Add(-silentFor)) {
		t.Errorf("at %v it is dated %+v", b.now, dates)
	}
}
