package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func rangeOver(members []*Node) Call {
	return *RangeCall(skipplus.Range{From: members[0].ID(), To: members[len(members)-1].ID()})
}

func (f fleet) mustAllList(members []*Node, calls []*Call) {
	f.t.Helper()
	for _, call := range f.finish(calls) {
		if a := call.Answer; a.Outcome != search.Complete || len(a.Members) != len(members) {
			f.t.Fatalf("%v asked at %v, and got %v with %d members", call.Origin.ID(), call.Began, a.Outcome, len(a.Members))
		}
	}
}

func TestACrowdOfStrangersGetsItsCertificatesFromEachOther(t *testing.T) {
	t.Parallel()
	const size, perSecond = 400, 200
	f, nodes := newFleet(t, Settings{Seed: 1, Certificates: true}, size)
	members := nodes[100:124]
	shown := 0
	for _, n := range members {
		n.Config.Trace = func(sent base.Trace) {
			for range new(wire.Decoder).Among(sent.Messages, wire.KindsOf(&wire.Certificate{})) {
				shown++
			}
		}
	}
	f.must(f.Converge(nodes))
	others := except(nodes, members...)
	first, strangers := others[:30], others[len(others)-perSecond:]
	f.schedule(4*time.Second, perSecond, first, rangeOver(members))
	f.RunFor(3 * time.Second)

	before := shown
	f.mustAllList(members, f.schedule(time.Second, perSecond, strangers, rangeOver(members)))
	// Each of them lacks most of the certificates. The members still add theirs to each word that opens a range, for all 400 ranges of this second.
	if count := shown - before; before == 0 || count > len(strangers)*len(members)/3 {
		t.Errorf("the members sent %d certificates for %d strangers", count, len(strangers))
	}
}

func TestAFeedersLoadDoesNotGrowWithItsCrowd(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	members := nodes[100:124]
	others := except(nodes, members...)
	received := func() (sum uint64) {
		for _, n := range members {
			sum += n.Status().Counters.ReceivedDatagrams
		}
		return sum
	}
	// The fleet's other lookups carry the word of the crowd.
	f.load(others, 30*time.Second)
	for _, perSecond := range []int{150, 400} {
		const settling, measured, mostEach = 5 * time.Second, 5, 48
		calls := f.schedule(settling+measured*time.Second, perSecond, others, rangeOver(members))
		f.RunFor(settling)
		before := received()
		f.RunFor(measured * time.Second)
		each := int(received()-before) / measured / len(members)
		if each > mostEach {
			t.Errorf("at %d ranges a second, each member got %d datagrams a second", perSecond, each)
		}
		f.mustAllList(members, calls)
	}
}

func TestASuddenCrowdDoesNotOverrunItsFeedersCore(t *testing.T) {
	const speed, perSecond = 0.2, 250
	f, m, members := fleetWithProcess(t, 1, 400, 56)
	m.SetSpeed(speed)
	f.mustAllList(members, f.schedule(4*time.Second, perSecond, except(f.Nodes(), members...), rangeOver(members)))
	if stall := m.Load().LongestStall; stall > base.LongPause/2 {
		t.Errorf("the longest wait for a turn was %v", stall)
	}
}
