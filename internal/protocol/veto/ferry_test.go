package veto_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// relayBothWays has the gateway pass repair between two others, perhaps through a second relay.
func (r *rig) relayBothWays(a, b skipplus.ID, chained bool) {
	if chained {
		r.needRelay(b, bridge)
	}
	r.passBothWays(a, b, chained)
}

// needRelay has a gateway answer through another, and fail the first tests of the direct way.
func (r *rig) needRelay(id, via skipplus.ID) {
	r.Port.LearnPath(coretest.Peer(id), coretest.Peer(via).Address)
	for range 3 {
		r.wait(step)
		for due := true; due; {
			_, due = r.Port.BeginTest(func(dueAt base.Time) bool { return dueAt <= r.Self.Now })
		}
	}
}

func (r *rig) passBothWays(a, b skipplus.ID, chained bool) {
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

// A fade or a heal leaves relays at work until the direct ways have been tested.
func TestAChainOfRelaysIsASignOnlyOnceItsDirectWayHasFailed(t *testing.T) {
	r := newRig()
	r.passBothWays(left[0], right[0], true)
	r.passBothWays(left[1], right[1], true)
	if told := repairtest.Only[*wire.Tie](r.Take()); len(told) > 0 {
		t.Errorf("before any test, %d were told to hold their losses", len(told))
	}
	if r.relayBothWays(left[1], right[1], true); len(repairtest.Only[*wire.Tie](r.Take())) == 0 {
		t.Error("after the tests, nobody was told")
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
