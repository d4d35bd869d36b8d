package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Nearly every gateway of such a fleet has the distant one within two hops.
func TestADistantGatewayDoesNotHoldUpAnswersAboutThoseItIsNoWayTo(t *testing.T) {
	const settled, count, limit = 3 * time.Minute, 3, 9 * time.Second
	f, nodes := convergedFleet(t, 100)
	distant, first := nodes[40], 45
	setLink(distant, farLink(3*time.Second))
	f.RunFor(settled)
	for slices.ContainsFunc(nodes[first-1:first+count+1], func(n *Node) bool { return holds(distant, n) }) {
		first++
	}
	for _, n := range nodes[first : first+count] {
		n.PowerCut()
	}
	call := RangeCall(skipplus.Range{From: nodes[first-1].ID(), To: nodes[first+count].ID()})
	call.Timeout = limit
	nodes[first-1].Ask(0, call)
	if f.RunFor(limit + time.Second); call.Answer.Outcome != search.Complete || len(call.Answer.Members) != 2 {
		t.Errorf("%v, with %v", call.Answer.Outcome, call.Answer.Members)
	}
}
