package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// On slow, lossy links the word of a suspicion takes that long.
func TestALongSilenceOfWhichTheAgentHearsLateLeavesAGap(t *testing.T) {
	b := newBench(t, 1, 2, 3)
	b.Chronicle([]skipplus.Range{all})
	b.run(100)
	b.run(8) // It is cut off.
	b.watch.Note(watch.Event{Kind: watch.Suspect, Gateway: wire.Pointer{ID: 2}, Missed: wire.SpanOf(6 * time.Second)}, b.now)
	b.run(2)
	b.note(watch.Up, 2)
	entries, _ := b.TakeEntries(Told{}, false, b.now)
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind == KindGap }) {
		t.Error("it leaves none")
	}
}

// A retirement of release 0.6.1 does not say that only an inventory had the id.
func TestAnIDThatWasNeverInstalledIsNotDarkOnceAnOlderRetirementIsUndone(t *testing.T) {
	undoer, other := newBench(t, 1), newBench(t, 1)
	undoer.SetInventory([]skipplus.ID{1, 2})
	var table register.Table
	spread := func(entries ...register.Entry) {
		table, _ = table.With(slices.Values(entries))
		for _, b := range []*bench{undoer, other} {
			b.run(60)
			b.Follow(table, b.now)
			b.search(1)
			b.Await(listing(1), true, b.now)
		}
	}
	spread(register.Retirement(2, register.Reversed(0), undoer.now.UnixMilli()))
	undoer.Unretire(all, undoer.now)
	spread(undoer.Decisions()...)
	var shown error
	if other.dark() != "" {
		shown = errors.New("an agent with no inventory lists it")
	}
	knownbug.Always(t, "n-undoing-lists-the-never-installed", shown)
}
