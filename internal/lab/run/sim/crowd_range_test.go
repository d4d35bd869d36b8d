package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestAHotRangeThatStartsBesideItsLeftFlankIsComplete(t *testing.T) {
	for _, perSecond := range []int{100, 200, 500} {
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			f, nodes := convergedFleet(t, crowdFleet)
			ids := skipplus.Range{From: nodes[59].ID() + 1, To: nodes[89].ID() + 1}
			f.mustMostlyGet(search.Complete, 0, f.finish(f.schedule(10*time.Second, perSecond, nodes, *RangeCall(ids))))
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
	f.mustMostlyGet(search.Complete, quietAt, f.finish(calls))
}

func TestAHotRangeLongerThanAWaveIsComplete(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	for _, members := range []int{64, 90} {
		ids := skipplus.Range{From: nodes[60].ID(), To: nodes[60+members-1].ID()}
		f.mustMostlyGet(search.Complete, 0, f.finish(f.schedule(5*time.Second, 300, nodes, *RangeCall(ids))))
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
	f.mustMostlyGet(search.Complete, 0, f.finish(f.schedule(5*time.Second, 200, nodes, *RangeCall(ids))))
}

func TestALongPageIsSharedAmongNeighborsAndOutlastsThem(t *testing.T) {
	f, nodes := convergedFleet(t, 600)
	origin, members := nodes[20], nodes[100:500]
	list := func() *Call {
		call := RangeCall(skipplus.Range{From: members[0].ID() - 1, To: members[len(members)-1].ID() + 1})
		call.Limit, call.Timeout = len(members), 10*time.Second
		return f.finish(f.schedule(time.Second, 1, []*Node{origin}, *call))[0]
	}
	before := origin.Status().Counters.SentDatagrams
	if got := list().Answer; got.Outcome != search.Complete || !slices.Equal(got.Members, pointersTo(members)) {
		t.Fatalf("%v, with %d members", got.Outcome, len(got.Members))
	}
	if sent := origin.Status().Counters.SentDatagrams - before; sent > uint64(len(members)/4) {
		t.Errorf("the origin sent %d datagrams for %d members", sent, len(members))
	}

	for _, n := range slices.Concat(nodes[:20], nodes[21:60], members[200:210]) {
		n.PowerCut()
	}
	if got := list().Answer; got.Outcome != search.Complete || !slices.Equal(got.Members, pointersTo(slices.Concat(members[:200], members[210:]))) {
		t.Errorf("after its neighbors died: %v, with %d members", got.Outcome, len(got.Members))
	}
}
