package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// countSent returns a count of the messages of one type that some gateways send from now on.
func countSent[M wire.Message](nodes ...*Node) *int {
	count := new(int)
	for _, n := range nodes {
		n.OnSend = func(_ netip.AddrPort, datagram []byte) {
			eachMessage(datagram, func(m wire.Message) {
				if _, ok := m.(M); ok {
					*count++
				}
			})
		}
	}
	return count
}

// With their second copies, these lookups are more than the budget but less than the link.
func TestAWarmIDAnswersInBundlesAndNeverAfterItsDeath(t *testing.T) {
	const perSecond = 250
	f, nodes := convergedFleet(t, crowdFleet)
	warm := nodes[77]
	bundles := countSent[*wire.Bundle](warm)
	calls := f.schedule(4*time.Second, perSecond, except(nodes, warm), *LookupCall(warm.ID()))
	f.RunFor(3 * time.Second)
	warm.PowerCut()
	diedAt := f.Now()
	f.finish(calls)

	f.mustKeepBudget()
	if *bundles == 0 || warm.Counters().Shed > 0 {
		t.Errorf("%d bundles were sent and %d replies shed, want some and none", *bundles, warm.Counters().Shed)
	}
	f.mustMostlyGet(search.Found, 0, calls[:2*perSecond])
	f.mustStayDead(warm, diedAt, calls)
}

func TestACrowdForADeadIDDoesNotHideAGatewayThatReturnsBesideIt(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	district := nodes[60:100]
	living, returning := except(nodes, district...), district[20]
	spares := countSent[*wire.Spare](living...)
	for _, n := range district {
		n.PowerCut()
	}
	crowd := f.schedule(18*time.Second, crowdRate, living, *LookupCall(district[10].ID()))
	f.RunFor(13 * time.Second)
	if *spares == 0 {
		t.Fatal("nobody asked to be spared")
	}
	mendedAt := f.Now()
	returning.Start(nodes[0].Address())
	f.mustJoin(returning)

	f.mustMostlyGet(search.Found, 0, f.finish(f.schedule(time.Second, len(living), living, *LookupCall(returning.ID()))))
	f.mustMostlyGet(search.NotFound, mendedAt, f.finish(crowd))
	f.mustKeepBudget()
}

func TestRangesCompleteOverLinksThatLoseOneInTen(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	f.Degrade(nodes, link.Profile{Loss: 0.05, DelayMs: 150})
	f.RunFor(time.Minute)
	feeder := skipplus.Range{From: nodes[60].ID(), To: nodes[95].ID()}
	calls := f.finish(f.schedule(30*time.Second, 2, nodes, *RangeCall(feeder)))

	// A second pass would take longer than a request may, so the first must be whole.
	complete := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return c.Answer.Outcome != search.Complete })
	if len(complete)*10 < len(calls)*9 {
		t.Errorf("%d of %d ranges were complete, want nine in ten", len(complete), len(calls))
	}
}

func TestALoneGatewayFindsItselfAtEveryRetry(t *testing.T) {
	f, nodes := convergedFleet(t, 2)
	nodes[1].PowerCut()
	f.RunFor(time.Minute)
	for range 8 {
		undegrade := f.Degrade(nodes[:1], link.Profile{Loss: 1})
		if answer := nodes[0].Lookup(nodes[0].ID()); answer.Outcome != search.Retry {
			t.Fatalf("with a dead link: %+v", answer)
		}
		undegrade()
		f.mustFind(nodes[0], nodes[0])
		f.RunFor(3 * time.Second)
	}
}

// A gateway in demand is never quiet, so it cannot see for itself that its lags are no queue.
func TestALongerPathIsNotTakenForASlowLink(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	warm := nodes[77]
	calls := f.schedule(30*time.Second, 150, except(nodes, warm), *LookupCall(warm.ID()))
	f.RunFor(5 * time.Second)
	f.Degrade(nodes, link.Profile{DelayMs: 150})
	f.RunFor(20 * time.Second)
	spares := countSent[*wire.Spare](warm)

	f.mustMostlyGet(search.Found, 0, f.finish(calls))
	if *spares > 0 {
		t.Errorf("it asked %d times to be spared a load that its link carries", *spares)
	}
}

func TestATraceThatGetsNoAnswerShowsHowFarItCame(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	origin, target := nodes[3], nodes[77]
	target.PowerCut()
	call := LookupCall(target.ID())
	call.Trace, call.Timeout = true, time.Second
	origin.Ask(f.Now(), call)
	f.Await(call)
	if path := call.Answer.Path; call.Answer.Outcome != search.Retry || len(path) == 0 || slices.Contains(path, target.ID()) {
		t.Errorf("got %+v", call.Answer)
	}
}
