package batch_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

func TestABatchInOrderAsksForTheLowestIDsFirstAndAgain(t *testing.T) {
	var ids, asked []skipplus.ID
	for id := range skipplus.ID(200) {
		ids = append(ids, id)
	}
	b := batch.InOrder(ids, 0, idle)
	requests := b.Round(0, idle)
	for _, request := range requests {
		asked = append(asked, request.ID)
	}
	if len(asked) < 2 || !slices.Equal(asked, ids[:len(asked)]) {
		t.Fatalf("it began with %v", asked)
	}
	b.Answer(requests[1], search.Answer{Reason: search.ReasonBusy})
	if next := b.Round(0, idle)[0].ID; next != 1 {
		t.Errorf("after a refusal of 1 it went on with %s", next)
	}
}
