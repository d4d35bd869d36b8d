package watch

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestANewWatchOfADarkFeederListsOneThatAnOlderWatchHasYetToHearOf(t *testing.T) {
	r := newRig(t, 10, 40)
	var kinds []Kind
	open := func(tag uint64, ids skipplus.Range, emit func(Event)) {
		if err := r.watcher.Open(Request{Tag: tag, Ranges: []skipplus.Range{ids}, Emit: emit}); err != nil {
			t.Fatal(err)
		}
		r.run(time.Second)
	}
	open(1, skipplus.Range{From: 1, To: 50}, func(Event) {})
	r.start(25)
	open(2, skipplus.Range{From: 20, To: 29}, func(e Event) { kinds = append(kinds, e.Kind) })
	if !slices.Equal(kinds, []Kind{Up, Synced}) {
		t.Errorf("its events are of the kinds %v", kinds)
	}
}
