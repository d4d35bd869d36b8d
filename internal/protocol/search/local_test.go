package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestABusyClientOnALocalNetworkGetsNoCopiesInALull(t *testing.T) {
	const origin = 20
	for lull, want := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		f := newFleet(t)

		for range 50 {
			f.gateways[origin].Pacer.Observe(time.Millisecond)
		}
		for _, id := range ids[len(ids)-3:] {
			f.lookup(origin, id)
		}
		f.run(lull)
		careful := false
		f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
			q, isQuery := m.(*wire.Query)
			careful = careful || isQuery && from == origin && q.Careful
			return false
		}
		f.lookup(origin, ids[len(ids)-1])
		if f.run(time.Second); careful != want {
			t.Errorf("after %v, careful is %v", lull, careful)
		}
	}
}
