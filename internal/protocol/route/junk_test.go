package route_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/coretest/scramble"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestJunkThatAwaitsAReceiptGetsNoWordUnderAnotherIDOrAddress(t *testing.T) {
	own, other := coretest.Peer(1000), coretest.Peer(1005)
	junk := []wire.Pointer{{ID: own.ID, Address: other.Address}, {ID: other.ID, Address: own.Address}}
	for seed := range uint64(20) {
		r := routetest.InFleet(own.ID, fleet)
		scramble.Scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), Now: r.Self.Now, Junk: junk}.Scramble(&r.Router)
		for range 5 {
			r.Pass(time.Second)
			r.Router.Advance()
			for _, sent := range repairtest.Only[*wire.Report](r.Take()) {
				if m := sent.Message; m.Finding == wire.OwnWord && m.Living[0] != own {
					t.Fatalf("seed %d: it spoke as %v", seed, m.Living[0])
				}
			}
		}
	}
}
