package tenure_test

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestTenureDoesNotGrowByVerdictsWhileAWallStands(t *testing.T) {
	r := tenured(t, near, edge)
	hearOfWall := func() { r.Detector.OnSuspect(repairtest.From(near), &wire.Suspect{Wall: 1}) }
	hearOfWall()
	r.Neighbor(edge).Apply(peer.Lingered)
	r.lose(edge, overlay.Silent)
	for range 3 * long / safety.WallEvery {
		hearOfWall()
		r.pass(safety.WallEvery)
	}
	r.mustJudge("behind a wall", edge, tenure.Vetoed)
	var refused error
	if r.tenure.Judge(edge, tenure.Recent) != tenure.Absent {
		refused = errors.New("if it had died instead, it could not be denied either")
	}
	knownbug.Always(t, "n-deaths-near-a-wall-are-refused", refused)
	r.mustJudge("behind a wall", beyond, tenure.Outside)
	r.mustJudge("before it", inside, tenure.Absent)
	r.pass(safety.WallLasts)
	r.mustJudge("once the word has lapsed", edge, tenure.Absent)
	r.mustJudge("once the word has lapsed", beyond, tenure.Absent)
}

func TestAViewThatIsDroppedVetoesEvenOneThatHasJustHadItsVerdict(t *testing.T) {
	r := tenured(t, lower, near, inside)
	r.Show(lower, inside)
	r.Neighbor(inside).Apply(peer.Lingered)
	r.lose(inside, overlay.Silent)
	r.lose(lower, overlay.Departed)
	r.mustJudge("as its last holder goes", inside, tenure.Vetoed)
	r.pass(safety.UnlistedVeto)
	r.mustJudge("once no other has named it", inside, tenure.Absent)
}

func TestAJoinIsNotQuickWhileAGatewayThatWasReferredHasYetToAnswer(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Contacts.OnRefer(&wire.Refer{Pointers: repairtest.Peers(inside)})
	r.Contacts.Review()
	r.pass(moment)
	r.mustBeJoined("before it has answered", false)
	r.meet(inside)
	r.Contacts.Audit()
	r.pass(moment)
	r.mustBeJoined("once it has", true)
}

func TestAJoinIsNotQuickOnceAGatewayThatWasReferredIsGivenUp(t *testing.T) {
	r := newRig(t, false, near, edge)
	r.Contacts.OnRefer(&wire.Refer{Pointers: repairtest.Peers(inside)})
	for end := r.Self.Now + safety.LongestSilence; r.Self.Now < end; {
		r.Contacts.Review()
		r.Contacts.Contact(pacer.SpareRepair)
		r.pass(peer.TryGap)
	}
	if r.Contacts.Wanting() {
		t.Fatal("it is still waited for")
	}
	r.mustBeJoined("while it may be in a fade", false)
	r.pass(long)
	r.mustBeJoined("after a tenure's wait", true)
}

func TestInASmallFleetTheLastViewToDropAGatewayVetoesItEvenAfterItsVerdict(t *testing.T) {
	r := tenured(t, lower, near, inside)
	r.Show(lower, inside)
	r.Neighbor(inside).Apply(peer.Lingered)
	r.lose(inside, overlay.Silent)
	r.Show(lower)
	r.tenure.Unlisted(inside)
	r.mustJudge("while it may be in a fade", inside, tenure.Vetoed)
	r.pass(safety.UnlistedVeto)
	r.mustJudge("once no view has named it again", inside, tenure.Absent)
}
