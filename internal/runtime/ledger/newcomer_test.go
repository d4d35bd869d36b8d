package ledger

import (
	"iter"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestOneThatJoinsJustAsAListIsCompleteIsNotDark(t *testing.T) {
	listing := func(ids ...skipplus.ID) Roster {
		return func(skipplus.Range) iter.Seq[skipplus.ID] { return slices.Values(ids) }
	}
	all, now := []skipplus.Range{skipplus.WholeLine}, time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for since, want := range map[time.Duration]int{TickEvery: 1, time.Hour: 2} {
		l := New()
		l.NoteRoster(listing(1), now.Add(-since))
		w := l.Open(all)
		w.Note(watch.Event{Kind: watch.Synced}, now)
		w.Search(listing(1, 2), now)
		if dark, _ := l.Retire(all[0], now); dark != want || l.Trust(all, now).Searched != (want == 2) {
			t.Errorf("%v after the last roster, %d are dark, with %+v", since, dark, l.Trust(all, now))
		}
	}
}
