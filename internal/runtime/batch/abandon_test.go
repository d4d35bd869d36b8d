package batch_test

import (
	"runtime"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

func TestABatchThatIsGivenUpHoldsOneResultAtATime(t *testing.T) {
	const mostBytesEach = 64
	status := gateway.Status{Budget: gateway.DefaultBudget, Round: gateway.DefaultRound, LinkBytes: gateway.DefaultRoundBytes}
	ids := make([]skipplus.ID, 65536)
	for i := range ids {
		ids[i] = skipplus.ID(i)
	}
	b, results := batch.New(ids, 0, status), 0
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, request := range b.Round(0, status) {
		for range b.Answer(request, search.Answer{Reason: search.ReasonIsolated}) {
			results++
		}
	}
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; results != len(ids) || bytes > uint64(mostBytesEach*len(ids)) {
		t.Errorf("%d results took %d bytes", results, bytes)
	}
}
