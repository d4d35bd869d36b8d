package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// relayBothWays has the gateway pass repair between two others, perhaps through a second relay.
func (r *rig) relayBothWays(a, b skipplus.ID, chained bool) {
	r.OnPassedOn(coretest.Peer(a).Address, coretest.Peer(b).Address, chained, false)
	r.OnPassedOn(coretest.Peer(b).Address, coretest.Peer(a).Address, chained, false)
}

func TestOneChainOfRelaysAmongDeathsIsNoSignOfABlock(t *testing.T) {
	for name, c := range map[string]struct{ death, twoChains, holds bool }{
		"one chain in a calm":     {holds: true},
		"one chain among deaths":  {death: true},
		"two chains among deaths": {death: true, twoChains: true, holds: true},
	} {
		r := newRig()
		if c.death {
			r.Doubt(right[3])
		}
		r.relayBothWays(left[0], right[0], true)
		r.relayBothWays(left[1], right[1], c.twoChains)
		if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 != c.holds {
			t.Errorf("%s: %d were told to hold their losses", name, len(told))
		}
	}
}

func TestGatewaysThatAreJustBackOnTheAirAreNoSignOfABlock(t *testing.T) {
	r := newRig()
	for i := range 2 {
		r.OnPassedOn(coretest.Peer(right[i]).Address, coretest.Peer(left[i]).Address, true, true)
		r.relayBothWays(left[i], right[i], true)
	}
	if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 {
		t.Errorf("%d were told to hold their losses", len(told))
	}
}

func TestOneReturnExplainsTheRelaysOfItsWholeSite(t *testing.T) {
	r := newRig()
	r.OnPassedOn(coretest.Peer(right[2]).Address, coretest.Peer(left[2]).Address, false, true)
	r.relayBothWays(left[0], right[0], true)
	r.relayBothWays(left[1], right[1], true)
	if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 {
		t.Errorf("%d were told to hold their losses", len(told))
	}
}
