package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestAHotRangeThatStartsBesideItsLeftFlankIsComplete(t *testing.T) {
	for _, perSecond := range []int{100, 200, 500} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			f, nodes := convergedFleet(t, crowdFleet)
			ids := skipplus.Range{From: nodes[59].ID() + 1, To: nodes[89].ID() + 1}
			f.mustMostlyGet(gateway.Complete, 0, f.finish(f.schedule(10*time.Second, perSecond, nodes, *RangeCall(ids))))
		})
	}
}

func TestAHotRangeIsCompleteAgainAfterItsFirstGatewayDies(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	first, ids := nodes[60], skipplus.Range{From: nodes[60].ID() - 1, To: nodes[89].ID() + 1}
	calls := f.schedule(42*time.Second, 200, except(nodes, first), *RangeCall(ids))
	f.RunFor(2 * time.Second)
	first.PowerCut()
	quietAt := f.Now() + 30*time.Second
	f.mustMostlyGet(gateway.Complete, quietAt, f.finish(calls))
}

func TestAHotRangeLongerThanAWaveIsComplete(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	for _, members := range []int{64, 90} {
		ids := skipplus.Range{From: nodes[60].ID(), To: nodes[60+members-1].ID()}
		f.mustMostlyGet(gateway.Complete, 0, f.finish(f.schedule(5*time.Second, 300, nodes, *RangeCall(ids))))
	}
}

// Ranges are refused while junk is being repaired. Afterwards no junk belief about a link may hold a crowd up.
func TestAHotRangeIsCompleteOnceJunkIsRepaired(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	for _, n := range nodes {
		n.Scramble(pointersTo(nodes[58:62]))
	}
	f.RunFor(time.Minute)
	f.mustSettle(nodes)
	ids := skipplus.Range{From: nodes[60].ID() - 1, To: nodes[89].ID() + 1}
	f.mustMostlyGet(gateway.Complete, 0, f.finish(f.schedule(5*time.Second, 200, nodes, *RangeCall(ids))))
}
