package node

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
)

func TestOnlyTheReaderThatFallsBehindIsCutOff(t *testing.T) {
	for name, fallBehind := range map[string]func(n *Node, slow *Feed){
		"in time": func(n *Node, slow *Feed) {
			n.now += MaxUnread + 1
			slow.add(watch.Event{})
		},
		"in memory": func(_ *Node, slow *Feed) {
			for range maxBacklog - 1 {
				slow.add(watch.Event{})
			}
		},
	} {
		n := &Node{feeds: feeds{open: map[*Feed]bool{}}, memory: memory{ledger: ledger.New()}}
		feed := func() *Feed { return &Feed{node: n, notes: ledger.New().Open(nil), Filled: make(chan struct{})} }
		slow, quick := feed(), feed()
		n.feeds.open[slow], n.feeds.open[quick] = true, true
		slow.add(watch.Event{})
		fallBehind(n, slow)
		quick.add(watch.Event{})
		lost, slowErr := slow.Take()
		got, quickErr := quick.Take()
		if len(lost) > 0 || !errors.Is(slowErr, ErrSlowReader) || len(got) != 1 || quickErr != nil || n.feeds.backlog.count != 0 {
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
