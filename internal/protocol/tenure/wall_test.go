package tenure_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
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
	r.mustJudge("behind a wall", beyond, tenure.Outside)
	r.mustJudge("before it", inside, tenure.Absent)
	r.pass(safety.WallLasts)
	r.mustJudge("once the word has lapsed", edge, tenure.Absent)
	r.mustJudge("once the word has lapsed", beyond, tenure.Absent)
}
