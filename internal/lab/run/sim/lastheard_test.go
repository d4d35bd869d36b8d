package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestADeadGatewayIsNamedWhereItRanDespiteGarbageAndRestarts(t *testing.T) {
	f, nodes := convergedFleet(t, 16)
	dead, others := nodes[4], except(nodes, nodes[4])
	mustNameIt := func(when string) {
		t.Helper()
		feeder := skipplus.Range{From: nodes[3].ID(), To: nodes[5].ID()}
		for _, origin := range others {
			for _, answer := range []search.Answer{origin.Lookup(dead.ID()), origin.Range(feeder)} {
				if len(answer.Silent) != 1 || answer.Silent[0] != dead.Pointer() {
					t.Fatalf("%s, %v names %v and not %v", when, origin.ID(), answer.Silent, dead.Pointer())
				}
			}
		}
	}
	f.RunFor(time.Minute)
	dead.PowerCut()
	f.RunFor(20 * time.Second)
	for _, n := range others {
		n.Plant([]contact.Planted{{Pointer: wire.Pointer{ID: dead.ID(), Address: f.Address(99)}}}, false)
	}
	f.RunFor(35 * time.Second)
	mustNameIt("after the garbage")
	for _, n := range others {
		n.Stop()
		n.Start()
		f.mustJoin(n)
		f.RunFor(3 * time.Second)
	}
	f.RunFor(30 * time.Second)
	mustNameIt("after a rollout")
}
