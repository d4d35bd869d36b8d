package sim

// These tests aim more requests at one place than its budget could answer one by one.

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	crowdFleet = 200
	// crowdRate is about three times the datagrams that one gateway may send a second.
	crowdRate = 1000
)

// mustMostlyGet demands an outcome of 99 in 100 of the calls that began after a time.
func (f fleet) mustMostlyGet(outcome search.Outcome, since time.Duration, calls []*Call) {
	f.t.Helper()
	var made, got int
	for _, call := range calls {
		if call.Began >= since {
			if made++; call.Answer.Outcome == outcome {
				got++
			}
		}
	}
	if made == 0 || got*100 < made*99 {
		f.t.Errorf("%d of %d requests ended %v", got, made, outcome)
	}
}

func (f fleet) mustKeepBudget() {
	f.t.Helper()
	if m := f.Meter(); m.PeakDatagrams > gateway.DefaultBudget || m.PeakBytes > gateway.DefaultRoundBytes || m.LargestDatagram > wire.MaxDatagramBytes {
		f.t.Errorf("over budget: %+v", m)
	}
}

func TestAHotIDIsFoundWithinBudgetAndNeverAfterItsDeath(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	hot := nodes[77]
	calls := f.schedule(4*time.Second, crowdRate, except(nodes, hot), *LookupCall(hot.ID()))
	f.RunFor(3 * time.Second)
	hot.PowerCut()
	diedAt := f.Now()
	f.finish(calls)

	f.mustKeepBudget()
	f.mustMostlyGet(search.Found, 0, calls[:2*crowdRate])
	f.mustStayDead(hot, diedAt, calls)
}

func TestAHotDeadIDIsNotFound(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	dead := nodes[77]
	dead.Stop()
	f.mustSettle(f.Up())
	calls := f.finish(f.schedule(3*time.Second, crowdRate, f.Up(), *LookupCall(dead.ID())))

	f.mustKeepBudget()
	f.mustMostlyGet(search.NotFound, 0, calls)
	f.mustNeverGet(search.Found, calls)
}

// Many gateways deny the id to the crowd, and all must have stopped by the time that the join is acknowledged.
func TestAHotAbsentIDIsNeverDeniedOnceItHasJoined(t *testing.T) {
	for seed := range uint64(3) {
		f, nodes := newFleet(t, Settings{Seed: seed + 1}, crowdFleet)
		joiner := nodes[77]
		others := except(nodes, joiner)
		f.must(f.Converge(others))
		calls := f.schedule(8*time.Second, crowdRate, others, *LookupCall(joiner.ID()))
		f.RunFor(2 * time.Second)
		joiner.Start(others[0].Address())
		f.mustJoin(joiner)
		joinedAt := f.Now()
		f.finish(calls)

		f.mustKeepBudget()
		f.mustMostlyGet(search.NotFound, 0, calls[:crowdRate])
		f.mustNeverGet(search.NotFound, slices.DeleteFunc(calls, func(call *Call) bool { return call.Began < joinedAt }))
	}
}

func TestAHotFeederIsCompleteAndNeverListsTheDead(t *testing.T) {
	f, nodes := convergedFleet(t, crowdFleet)
	feeder := nodes[60:90]
	leaver, ids := feeder[11], skipplus.Range{From: feeder[0].ID() - 1, To: feeder[29].ID() + 1}
	calls := f.schedule(4*time.Second, crowdRate/2, except(nodes, leaver), *RangeCall(ids))
	f.RunFor(2 * time.Second)
	leaver.Stop()
	f.RunUntil(time.Second, func() bool { return leaver.core == nil })
	goneAt := f.Now()
	f.finish(calls)

	f.mustKeepBudget()
	f.mustMostlyGet(search.Complete, 0, calls)
	for _, call := range calls {
		listed := call.Answer.Members
		if call.Began < goneAt {
			listed = without(listed, leaver.Pointer())
		}
		if call.Answer.Outcome == search.Complete && !slices.Equal(listed, pointersTo(except(feeder, leaver))) {
			t.Fatalf("asked at %v, with %v gone at %v: got %v", call.Began, leaver.ID(), goneAt, listed)
		}
	}
}

// Queries that are gathered share one proof, but each proves only the address that it came to itself.
func TestAGatheredRangeTakesNoAddressFromAnotherQuery(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	feeder, elsewhere := nodes[6:10], f.Address(spareSlot)
	ids := skipplus.Range{From: feeder[0].ID(), To: feeder[3].ID()}
	calls := f.schedule(2*time.Second, 50, nodes, *RangeCall(ids))
	sealer := wire.NewSealer(skipplus.DefaultNetwork, []wire.Key{FleetKey})
	for i := range uint32(200) {
		stray := &wire.Query{To: wire.Pointer{ID: ids.From, Address: elsewhere}, Ticket: wire.Ticket{Search: i}, Purpose: wire.Open, Subject: ids.From, Range: ids}
		feeder[0].Inject(elsewhere, sealer.Seal(nil, wire.Header{Sender: 1, Counter: i}, new(wire.Encoder).Append(nil, stray)))
		f.RunFor(10 * time.Millisecond)
	}
	f.mustMostlyGet(search.Complete, 0, f.finish(calls))
	for _, call := range calls {
		if call.Answer.Outcome == search.Complete && !slices.Equal(call.Answer.Members, pointersTo(feeder)) {
			t.Fatalf("%v got %v", call.Origin.ID(), call.Answer.Members)
		}
	}
}

// longAnswerCrowd plays a crowd whose reports are the longest that a lookup can get: IPv6, a full profile and a trace.
func longAnswerCrowd(t *testing.T) (f fleet, hot *Node, calls []*Call) {
	t.Helper()
	f, nodes := newFleet(t, Settings{Seed: 1, IPv6: true}, crowdFleet)
	hot = nodes[77]
	hot.Config.Profile = slices.Repeat([]byte{'x'}, wire.MaxProfileBytes)
	f.must(f.Converge(nodes))
	traced := LookupCall(hot.ID())
	traced.Trace = true
	return f, hot, f.finish(f.schedule(3*time.Second, crowdRate, except(nodes, hot), *traced))
}

func TestATracedPathVisitsNoGatewayTwice(t *testing.T) {
	t.Parallel()
	f, hot, calls := longAnswerCrowd(t)

	f.mustKeepBudget()
	if !slices.ContainsFunc(calls, func(c *Call) bool { return c.Answer.Hops > 2 }) {
		t.Fatal("no path is long enough to tell")
	}
	for _, call := range calls {
		if answer := call.Answer; answer.Outcome == search.Found {
			visited := slices.Sorted(slices.Values(append([]skipplus.ID{call.Origin.ID()}, answer.Path...)))
			if len(slices.Compact(visited)) != answer.Hops+1 || answer.Path[answer.Hops-1] != hot.ID() || len(answer.Profile) != wire.MaxProfileBytes {
				t.Fatalf("from %v: %d hops along %v, and %d bytes of profile", call.Origin.ID(), answer.Hops, answer.Path, len(answer.Profile))
			}
		}
	}
}

func TestACrowdOfCallersDoesNotStarveAHub(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 4*crowdFleet)
	hub := nodes[150]
	hub.Config.Budget = gateway.MinBudget
	hub.Start()
	for _, n := range except(nodes, hub) {
		n.Start(hub.Address())
	}
	if !f.RunUntil(11*time.Second, f.Exact) {
		t.Error(f.Differences())
	}
}
