package gateway

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A gathered retry would cause another poll, which retries in turn, long after the last client has gone.
func TestAPollIsGatheredButNotItsRetry(t *testing.T) {
	for number, want := range []int{1, 0} {
		g := New(0, Config{ID: 5, Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}, unplugged{})
		g.heat.ranging.Add(0, 1000)
		g.terminate(&wire.Query{
			Origin: netip.MustParseAddrPort("10.0.0.1:7470"), Range: skipplus.Range{From: 5, To: 9}, Hops: 1, Direct: true, Copy: uint8(number),
		})
		waiting := 0
		for _, s := range g.shields {
			waiting += len(s.waiters)
		}
		if waiting != want {
			t.Errorf("copy %d left %d waiting, want %d", number, waiting, want)
		}
	}
}
