package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// One gateway's clients list a fresh hole, no two with the same bounds, which takes more than its budget.
func TestHealthyLookupsAreNotQueuedBehindThoseInAHole(t *testing.T) {
	const gap, asking = 50 * time.Millisecond, 8 * time.Second
	f, nodes := convergedFleet(t, 100)
	f.RunFor(20 * time.Second)
	origin, dead, living := nodes[0], nodes[40:60], nodes[70:]
	for _, n := range dead {
		n.PowerCut()
	}
	var healthy []*Call
	for at := time.Duration(0); at < asking; at += gap {
		turn := int(at / gap)
		origin.Ask(f.Now()+at, RangeCall(skipplus.Range{From: nodes[38].ID() - skipplus.ID(turn), To: nodes[61].ID()}))
		healthy = append(healthy, LookupCall(living[len(healthy)%len(living)].ID()))
		origin.Ask(f.Now()+at, healthy[len(healthy)-1])
	}
	f.RunFor(asking)
	var waits []time.Duration
	for _, call := range f.finish(healthy) {
		if waits = append(waits, call.Ended-call.Began); call.Answer.Outcome != search.Found {
			t.Errorf("at %v: %+v", call.Began, call.Answer.Reason)
		}
	}
	slices.Sort(waits)
	if p90 := waits[len(waits)*9/10]; p90 > time.Second/2 {
		t.Errorf("a tenth of the healthy lookups took over %v", p90)
	}
}

// Only a few gateways can deny the ids past the end of the line, as beside a dark district.
func TestAGatewayThatOthersKeepBusyStillListsAFeeder(t *testing.T) {
	const perSecond, asking, members = 12000, 5 * time.Second, 40
	f, nodes := convergedFleet(t, 400)
	f.RunFor(20 * time.Second)
	last := nodes[len(nodes)-1]
	for i := range int(asking.Seconds()) * perSecond {
		nodes[i%(len(nodes)*3/4)].Ask(f.Now()+time.Duration(i)*time.Second/perSecond, LookupCall(last.ID()+skipplus.ID(1+i)))
	}
	f.RunFor(3 * time.Second / 2)
	bySent := func(a, b *Node) int { return cmp.Compare(b.Counters().SentDatagrams, a.Counters().SentDatagrams) }
	busiest := slices.SortedFunc(slices.Values(nodes[len(nodes)*3/4:]), bySent)[:4]
	for _, call := range f.finish(f.schedule(time.Second, 2*len(busiest), busiest, *RangeCall(skipplus.Range{To: nodes[members-1].ID()}))) {
		if call.Answer.Outcome != search.Complete {
			t.Errorf("at %v: %s", call.Began, call.Answer.Reason)
		}
	}
}
