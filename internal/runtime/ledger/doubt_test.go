package ledger

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestAStaleWatchBlursOnlyTheDatesThatItHasLostFromSight(t *testing.T) {
	near := []skipplus.Range{{From: 2, To: 3}}
	const allBlurred = "2 70 to 230 (first 100), 3 170 to 230 (first 215), 5 70 to 230 (first 100), 6 170 to 230 (first 215)"
	for name, test := range map[string]struct {
		doubts []watch.Doubt
		closes bool
		want   string
	}{
		"it names nobody":        {want: allBlurred},
		"some are in doubt":      {doubts: []watch.Doubt{{IDs: near}}, want: "2 at 100, 3 at 215, 5 at 100, 6 at 215"},
		"they are lost":          {doubts: []watch.Doubt{{}, {IDs: near, Lost: true}}, want: "2 70 to 230 (first 100), 3 170 to 230 (first 215), 5 at 100, 6 at 215"},
		"it ends, and one opens": {doubts: []watch.Doubt{{IDs: near}}, closes: true, want: allBlurred},
	} {
		b := newBench(t, 1, 2, 3, 4, 5, 6)
		b.run(100)
		b.note(watch.Down, 2, 5)
		b.run(100)
		for _, doubt := range test.doubts {
			b.watch.Doubt(doubt)
		}
		b.note(watch.Stale, 0)
		b.run(15)
		b.note(watch.Down, 3, 6)
		if test.closes {
			b.watch.Close(b.now)
			b.watch = b.Open([]skipplus.Range{all})
			b.note(watch.Up, 1, 4)
		}
		b.run(15)
		b.note(watch.Synced, 0)
		if got := b.dark(); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestAHealWhileTheWatchIsStaleForOthersBlursTheDatesBeyondTheCut(t *testing.T) {
	b := newBench(t, 1, 2, 3, 4, 5, 6)
	b.run(100)
	b.note(watch.Down, 2, 3, 4)
	b.run(50)
	b.watch.Doubt(watch.Doubt{IDs: []skipplus.Range{skipplus.Only(6)}, Lost: true})
	b.note(watch.Stale, 0)
	b.note(watch.Up, 2, 4)
	b.run(100)
	b.note(watch.Synced, 0)
	if got, want := b.dark(), "3 70 to 190 (first 100)"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
