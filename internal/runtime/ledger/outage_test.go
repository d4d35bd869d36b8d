package ledger

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestADeathSaysWhenItsRetirementWasUndone(t *testing.T) {
	b := newBench(t, 1)
	b.note(watch.Down, 1)
	if count, err := b.Retire(all, b.now); count != 1 {
		t.Fatalf("retired %d: %v", count, err)
	}
	b.run(60)
	b.Unretire(all, b.now)
	table, _ := register.Table{}.With(slices.Values(b.Decisions()))
	b.Follow(table, b.now)
	if dark := slices.Collect(b.Deaths(Dark, 0, nil)); len(dark) != 1 || !dark[0].UnretiredAt.Equal(b.TimeOfDay(b.now)) {
		t.Errorf("got %+v", dark)
	}
}
