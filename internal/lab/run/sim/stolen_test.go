package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestNobodyIsToldToOpenTheWayToAGatewayThatItLocksOut(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	stolen := nodes[20]
	old, fresh, early := stolen.Config.Keys[0], wire.Key{77}, neighborsOf(stolen, nodes)[0]
	stolen.SetKeys(old, fresh)
	for _, n := range except(nodes, stolen) {
		n.SetKeys(fresh, old)
	}
	early.SetKeys(fresh)
	refused := false
	for range 150 {
		if f.RunFor(time.Second); warns(early, base.WarnRetiredKey) {
			if refused = true; warns(early, base.WarnRelayed) {
				t.Fatalf("%+v", early.Status().Warnings)
			}
		}
	}
	if !refused {
		t.Error("the retired key was never seen")
	}
}
