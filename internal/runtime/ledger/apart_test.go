package ledger

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAMarkForAFleetThatHasNotMergedHoldsOnlyForItsOwnWatch(t *testing.T) {
	for _, pictureIsMarked := range []bool{true, false} {
		l, picture, glance := New(), []skipplus.Range{{From: 1, To: 9}}, []skipplus.Range{{From: 9, To: 20}}
		l.Open(picture).Note(watch.Event{Kind: watch.Synced, Partitioned: pictureIsMarked, Apart: pictureIsMarked}, start)
		w := l.Open(glance)
		w.Note(watch.Event{Kind: watch.Synced, Partitioned: !pictureIsMarked, Apart: !pictureIsMarked}, start)
		own := l.Trust(glance, start).Partitioned
		if w.Close(start); own == pictureIsMarked || l.Trust(picture, start).Partitioned != pictureIsMarked {
			t.Errorf("the picture's watch is marked: %t, but it has %+v", pictureIsMarked, l.Trust(picture, start))
		}
	}
}
