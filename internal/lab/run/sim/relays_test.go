package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Relays that carry both ways pass for a block, and the hold that follows keeps all the fleet's dead waiting.
func TestAGatewayThatRestartsAnswersWithoutRelays(t *testing.T) {
	const restarts, byChance = 10, 5
	f, nodes := convergedFleet(t, 150)
	relayed := 0
	for i := range restarts {
		n := nodes[10+13*i]
		n.PowerCut()
		f.RunFor(time.Duration(1+i/2) * time.Second)
		n.Config.Trace = func(sent base.Trace) {
			m, isRelay := wire.First(sent.Messages).(*wire.Relay)
			if isRelay && !m.From.Address.IsValid() {
				relayed++
			}
		}
		n.Start()
		f.RunFor(4 * time.Second)
	}
	if relayed > restarts*byChance {
		t.Errorf("%d restarts sent %d datagrams through relays", restarts, relayed)
	}
}

// It knows no ferry until a tie has named the ways.
func TestAGatewayThatReachesOnlyTheCentersCallsStrangersThroughThem(t *testing.T) {
	t.Parallel()
	f, nodes := fleetWithCenters(t)
	walled := nodes[30:55]
	f.cut(walled, except(nodes, nodes[10], nodes[90]))
	f.RunFor(4 * time.Second)
	feeder := *RangeCall(skipplus.Range{From: nodes[60].ID(), To: nodes[80].ID()})
	feeder.Timeout = 2 * time.Second
	calls := f.finish(f.schedule(3*time.Second, 10, walled, feeder))
	if refused := countRefused(calls); refused > len(calls)/5 {
		t.Errorf("%d of %d attempts were refused", refused, len(calls))
	}
}

// The collector of a feeder may lie behind the firewall too, where its answers reach no stranger.
func TestTheFeedersOfADistrictThatReachesOnlyTheCentersAreListed(t *testing.T) {
	t.Parallel()
	const feederSize = 6
	f, nodes := fleetWithCenters(t)
	district, field := nodes[20:60], slices.Concat(nodes[:10], nodes[11:20], nodes[60:90], nodes[91:])
	f.cut(district, field)
	f.RunFor(15 * time.Second)
	var calls []*Call
	for first := range len(district) - feederSize {
		feeder := *RangeCall(skipplus.Range{From: district[first].ID(), To: district[first+feederSize-1].ID()})
		feeder.Timeout = 3 * time.Second
		calls = append(calls, f.schedule(5*time.Second, 1, field, feeder)...)
		f.RunFor(300 * time.Millisecond)
	}
	if err := f.refusals(calls); err != nil {
		t.Error(err)
	}
}

// Each of its gateways needs an inquest, and those are more than one default budget has room for.
func TestAFeederThatTripsBehindAFirewallIsListed(t *testing.T) {
	t.Parallel()
	f, nodes := fleetWithCenters(t)
	walled, tripped, origins := nodes[20:65], nodes[25:60], nodes[70:90]
	f.cut(walled, except(nodes, nodes[10], nodes[90]))
	f.RunFor(15 * time.Second)
	for _, n := range tripped {
		n.PowerCut()
	}
	f.RunFor(20 * time.Second)
	feeder := *RangeCall(skipplus.Range{From: tripped[0].ID(), To: tripped[len(tripped)-1].ID()})
	feeder.Timeout = 10 * time.Second
	if err := f.refusals(f.schedule(10*time.Second, 1, origins, feeder)); err != nil {
		t.Error(err)
	}
}
