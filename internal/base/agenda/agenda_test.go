package agenda

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAQueueAgreesWithASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int]
	var sorted []Entry[int]
	for step := range 20_000 {
		// The queue fills and empties by turns.
		if filling := step/500%2 == 0; len(sorted) == 0 || filling == (random.IntN(4) > 0) {
			entry := Entry[int]{At: time.Duration(random.IntN(50)), Order: random.Uint64(), What: step}
			queue.Push(entry)
			sorted = append(sorted, entry)
			slices.SortFunc(sorted, func(a, b Entry[int]) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Order, b.Order)) })
			continue
		}
		if at, got := queue.Earliest(), queue.Pop(); got != sorted[0] || at != got.At {
			t.Fatalf("step %d: popped %v, announced for %v, want %v", step, got, at, sorted[0])
		}
		if sorted = sorted[1:]; queue.Len() != len(sorted) || len(sorted) == 0 && queue.Earliest() != Never {
			t.Fatalf("step %d: %d entries from %v on, want %d", step, queue.Len(), queue.Earliest(), len(sorted))
		}
	}
}
