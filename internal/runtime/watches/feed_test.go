package watches

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
)

func TestOnlyTheReaderThatFallsBehindIsCutOff(t *testing.T) {
	for name, fallBehind := range map[string]func(slow *Feed){
		"in time": func(slow *Feed) {
			slow.waiting.oldest().queuedAt -= MaxUnread + 1
			slow.add(watch.Event{})
		},
		"in memory": func(slow *Feed) {
			for range maxBacklog - 1 {
				slow.add(watch.Event{})
			}
		},
	} {
		n, open := idleFeeds(2)
		slow, quick := open[0], open[1]
		slow.add(watch.Event{})
		fallBehind(slow)
		quick.add(watch.Event{})
		lost, slowErr := slow.Take()
		got, quickErr := quick.Take()
		if len(lost) > 0 || !errors.Is(slowErr, ErrSlowReader) || len(got) != 1 || quickErr != nil || n.backlog.count != 0 {
			t.Errorf("%s: the slow one got %d and %v, the quick one %d and %v", name, len(lost), slowErr, len(got), quickErr)
		}
	}
}

func TestAnEventAgesAfterItIsTaken(t *testing.T) {
	fresh, old := Event{queuedAt: clock.Now()}, Event{queuedAt: clock.Now() - MaxUnread - 1}
	if fresh.Overdue() || !old.Overdue() {
		t.Errorf("overdue: the fresh one %t, the old one %t", fresh.Overdue(), old.Overdue())
	}
}
