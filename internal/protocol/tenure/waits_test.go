package tenure_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/tenure/tenuretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// untilAbsent returns how long it takes until an id may be denied.
func (r *rig) untilAbsent(id skipplus.ID) time.Duration {
	r.t.Helper()
	began := r.Self.Now
	for r.Tenure.Judge(id, tenure.Recent) != tenure.Absent {
		if r.Pass(r.Self.Round); r.Self.Now-began > 2*long {
			r.t.Fatalf("%d is never absent", id)
		}
	}
	return r.Self.Now - began
}

func TestANewTenureAllowsForThreeOfThisGatewaysExchanges(t *testing.T) {
	const exchange, fade = time.Second, 1500 * time.Millisecond
	for name, slow := range map[string]func(*rig){
		"a long round trip": func(r *rig) { r.Pacer.Observe(exchange) },
		"a lag":             func(r *rig) { r.Self.Lag = exchange },
		"a small budget":    func(r *rig) { r.Self.Round, r.Self.Budget = exchange/2, base.MinBudget },
	} {
		r := newRig(t, near, edge)
		if slow(r); r.untilAbsent(inside) < fade+3*exchange {
			t.Errorf("%s does not count", name)
		}
	}
}

func TestAGatewayThatOnlyAViewListsEndsTheRange(t *testing.T) {
	r := tenured(t, near)
	r.MustJudge("with nobody between", beyond, tenure.Absent)
	r.Show(near, edge)
	r.MustJudge("with word of one between", beyond, tenure.Outside)
}

func TestAVetoThatJunkHasTouchedIsNotDroppedUnseen(t *testing.T) {
	r := tenured(t, near, edge)
	r.Pass(4 * long)
	r.Lose(edge, overlay.Abandoned)
	r.Self.Now -= 2 * long // so that only the time of the loss is out of range
	r.Pass(r.Self.Round)
	if r.Tenure.Judge(edge, tenure.Recent) == tenure.Absent {
		t.Error("it would deny a neighbor that had no verdict")
	}
}

const slowest = 3 * time.Second

func TestGainedTenureWaitsForTheSlowestNeighborOfTheDead(t *testing.T) {
	gains := func(slack time.Duration) time.Duration {
		r := tenured(t, near, edge)
		r.Neighbor(edge).Synced(r.Self.Now, &wire.Sync{Slowest: uint8(slack / wire.SlackUnit)})
		r.Lose(edge, overlay.Departed)
		return r.untilAbsent(beyond)
	}
	if usual, slowed := gains(0), gains(slowest); slowed < usual+slowest {
		t.Errorf("it takes %v, and %v with a slow one", usual, slowed)
	}
}

func TestWordOfASlowGatewayVetoesForLonger(t *testing.T) {
	vetoes := func(slack time.Duration) time.Duration {
		r := tenured(t, near, edge)
		r.Tenure.Lives(inside, slack)
		return r.untilAbsent(inside)
	}
	if usual, slowed := vetoes(0), vetoes(slowest); slowed < usual+slowest {
		t.Errorf("it lasts %v, and %v for a slow one", usual, slowed)
	}
}

func TestAGatewayThatNeedsARelayTellsItsNeighbors(t *testing.T) {
	r := tenured(t, near, edge)
	blocked := func() bool {
		var m wire.Standing
		r.Tenure.Describe(&m)
		return m.Blocked
	}
	if blocked() {
		t.Error("it says so with no relay")
	}
	// All that comes from one neighbor comes through the other, and no test of the direct way is answered.
	for range 10 {
		r.Port.Unwrap(repairtest.From(near), &wire.Relay{From: coretest.Peer(edge)}, func(session.Sender) {})
		r.Port.BeginTest(func(at base.Time) bool { return at <= r.Self.Now })
		r.Pass(moment)
	}
	if !blocked() {
		t.Error("it does not say so")
	}
}

func TestASurvivorThatRepairFindsLateRestartsTheGainedStretch(t *testing.T) {
	r := tenured(t, near, edge)
	r.Lose(edge, overlay.Departed)
	r.untilAbsent(beyond)
	survivor := tenuretest.After(beyond, false)
	r.Meet(survivor)
	r.Tenure.OnStanding(r.Neighbor(survivor), &wire.Standing{})
	r.MustJudge("after the survivor", beyond, tenure.Outside)
	r.MustJudge("after the survivor", inside, tenure.Absent)
}
