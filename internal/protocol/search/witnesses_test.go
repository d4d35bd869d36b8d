package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// newLateKeeping has all neighbors bury the subject, but one view at the keeper goes on listing it.
func newLateKeeping(t *testing.T) *keeping {
	k := newKeeping(t)
	k.crash(subjectID)
	k.bury()
	keeper := k.gateways[keeperID]
	keeper.Show(keeper.Table.Neighbors[0].ID, subjectID)
	return k
}

func TestAKeeperThatMustWaitLetsAnotherDeny(t *testing.T) {
	const early, late = 10, 20
	k := newLateKeeping(t)
	k.ask(early, wire.Last)
	k.run(safety.Verdict + hop)
	k.mustHaveTold(early, wire.Result, false)
	k.ask(late, wire.Last)
	k.run(time.Second)
	k.mustHaveTold(late, wire.Result, true)
}

func TestAKeeperWithWordOfItsSubjectLetsNoOtherDeny(t *testing.T) {
	const early, late = 10, 20
	k := newLateKeeping(t)
	k.ask(early, wire.Last)
	k.run(safety.Verdict + hop)
	k.gateways[keeperID].Tenure.Lives(subjectID, 0)
	k.ask(late, wire.Last)
	k.run(time.Second)
	k.mustHaveTold(late, wire.Result, false)
}

func TestAKeepersCopyNeedsASettledTenureAndGoesNoFurther(t *testing.T) {
	const origin = 10
	k := newKeeping(t)
	k.gateways[keeperID].Tenure.Restart()
	k.gateways[keeperID].Pass(6 * time.Second)
	k.crash(subjectID)
	k.bury()
	k.gateways[keeperID].receive(310, &wire.Query{
		To: coretest.Peer(keeperID), Origin: coretest.Peer(origin).Address, Purpose: wire.Locate, Doubt: true, Shared: true,
		Subject: subjectID, Range: skipplus.Only(subjectID), Left: wire.SpanOf(timeout),
	})
	if k.run(2 * time.Second); len(k.told[origin]) > 0 {
		t.Errorf("the origin was told %v", k.told[origin])
	}
}
