package tenure_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
)

func TestAViewThatIsDroppedVetoesEvenOneThatHasJustHadItsVerdict(t *testing.T) {
	r := tenured(t, lower, near, inside)
	r.Show(lower, inside)
	r.Neighbor(inside).Apply(peer.Lingered)
	r.Lose(inside, overlay.Silent)
	r.Lose(lower, overlay.Departed)
	r.MustJudge("as its last holder goes", inside, tenure.Vetoed)
	r.Pass(safety.UnlistedVeto)
	r.MustJudge("once no other has named it", inside, tenure.Absent)
}

func TestInASmallFleetTheLastViewToDropAGatewayVetoesItEvenAfterItsVerdict(t *testing.T) {
	r := tenured(t, lower, near, inside)
	r.Show(lower, inside)
	r.Neighbor(inside).Apply(peer.Lingered)
	r.Lose(inside, overlay.Silent)
	r.Show(lower)
	r.Tenure.Unlisted(inside)
	r.MustJudge("while it may be in a fade", inside, tenure.Vetoed)
	r.Pass(safety.UnlistedVeto)
	r.MustJudge("once no view has named it again", inside, tenure.Absent)
}
