package ledger

import (
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// takeAll is a save of the history.
func (b *bench) takeAll(told Told) (all []Entry) {
	for more, first := false, true; more || first; first = false {
		var entries []Entry
		entries, more = b.TakeEntries(told, more, b.now)
		all = append(all, entries...)
	}
	return all
}

func TestEachEventOfAWholeFleetWaitsForTheNextSave(t *testing.T) {
	const fleet = 60_000
	b, told := newBench(t), Told{}
	b.Chronicle([]skipplus.Range{all})
	for id := range skipplus.ID(fleet) {
		b.note(watch.Up, id)
	}
	b.Open([]skipplus.Range{all}).Note(watch.Event{Kind: watch.Synced, Partitioned: true, Apart: true}, b.now)
	entries := b.takeAll(told)
	if len(entries) != 2*fleet {
		t.Fatalf("it has %d entries", len(entries))
	}
	for i, e := range entries {
		isDown := i >= fleet
		if e.IDs.From != skipplus.ID(i%fleet) || e.Restated || len(e.Profile) == 0 || (e.Kind == KindDown) != isDown || e.Partitioned != isDown {
			t.Fatalf("entry %d is %+v", i, e)
		}
	}
}

func TestEventsThatNoDiskTakesEndInAGap(t *testing.T) {
	const profileBytes = 200
	b, random := newBench(t), rand.NewChaCha8([32]byte{})
	b.Chronicle([]skipplus.Range{all})
	made, noise := 0, make([]byte, profileBytes)
	for ; made < 2*maxPackedBytes/profileBytes; made++ {
		_, _ = random.Read(noise)
		b.watch.Note(watch.Event{Kind: watch.Up, Gateway: wire.Pointer{ID: 1}, Run: uint32(made), Profile: alike.Of(noise)}, b.now)
	}
	entries := b.takeAll(Told{})
	if last := entries[len(entries)-1]; len(entries) < 1<<14 || len(entries) >= made || last.Kind != KindGap {
		t.Errorf("of %d it has %d, and last %+v", made, len(entries), last)
	}
}
