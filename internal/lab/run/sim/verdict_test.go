package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// stutter freezes gateways for half of every 1.1 s, as an overloaded machine does, until done or the limit.
func (f fleet) stutter(nodes []*Node, limit time.Duration, done func() bool) bool {
	for end := f.Now() + limit; f.Now() < end; {
		for _, n := range nodes {
			n.Pause()
		}
		f.RunFor(550 * time.Millisecond)
		for _, n := range nodes {
			n.Resume()
		}
		if f.RunUntil(550*time.Millisecond, done) {
			return true
		}
	}
	return false
}

func holds(n, peer *Node) bool {
	return slices.ContainsFunc(n.Status().Neighbors, func(other gateway.Neighbor) bool { return other.ID == peer.ID() })
}

func TestAGatewayThatStallsOftenEvictsTheDeadSoonAndNobodyElse(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	f.must(f.lateVerdictInStalls(nodes))
	f, nodes = forgetfulFleet(t, fieldFleet)
	f.must(f.lateVerdictInStalls(nodes))
}

func (f fleet) lateVerdictInStalls(nodes []*Node) error {
	dead, stalled := nodes[7], nodes[8:16]
	f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool {
		return e.Kind == base.EventPeerLost && e.Peer.ID != dead.ID()
	})
	f.stutter(stalled, time.Minute, func() bool { return false })
	dead.PowerCut()
	began := f.Now()
	if !f.stutter(stalled, 6*time.Second, func() bool { return !holds(stalled[0], dead) }) {
		return fmt.Errorf("no verdict after %v", f.Now()-began)
	}
	return nil
}

func TestASuspectsPlaceIsFilledBeforeItsVerdict(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	left, dead, right := nodes[6], nodes[7:17], nodes[17]
	if holds(left, right) {
		t.Fatal("the flanks are neighbors already")
	}
	for _, n := range dead {
		n.PowerCut()
	}
	f.RunUntil(repairLimit, func() bool { return !holds(left, dead[0]) })
	if !holds(left, right) {
		t.Errorf("the verdict came first: %+v", left.Status())
	}
}

func TestASuspectThatAnswersAfterAllGetsItsPlaceBack(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	f.forbid("a living gateway was evicted", func(_ *Node, e base.Event) bool { return e.Kind == base.EventPeerLost })
	before := f.Counters().NeighborChanges
	for pair := range slices.Chunk(nodes[6:18], 2) {
		heal := f.Partition(pair)
		f.schedule(time.Second, 50, except(nodes, pair...), *LookupCall(pair[0].ID()))
		f.RunFor(1500 * time.Millisecond)
		heal()
		f.must(f.Settle(f.Expected(), 10*time.Second))
	}
	if f.Counters().NeighborChanges == before {
		t.Error("nobody's place was filled")
	}
}

func TestAFullLinkThatDropsNothingPutsNoVerdictOff(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	busy, dead := nodes[7], nodes[8]
	junk := make([]byte, 1100) // at this rate, nine tenths of a field link
	fill := func(limit time.Duration, done func() bool) bool {
		for end := f.Now() + limit; f.Now() < end && !done(); f.RunFor(10 * time.Millisecond) {
			busy.Inject(f.Address(spareSlot), junk)
		}
		return done()
	}
	fill(5*time.Second, func() bool { return false })
	dead.PowerCut()
	if !fill(6*time.Second, func() bool { return !holds(busy, dead) }) {
		t.Errorf("no verdict: %+v", busy.Status())
	}
}
