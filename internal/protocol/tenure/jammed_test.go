package tenure_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Its own link is well, but those who would tell it of a survivor need seconds.
func TestGainedTenureWaitsLongerAmongJams(t *testing.T) {
	for slack, want := range map[uint8]tenure.Standing{0: tenure.Absent, 60: tenure.Outside} {
		r := tenured(t, near, edge)
		for range 16 {
			r.Pacer.ReadSync(new(pacer.Edge), &wire.Sync{Fragile: true, Slowed: true, Slack: slack})
		}
		r.Lose(edge, overlay.Departed)
		r.Pass(safety.JammedRepair * 2 / 3)
		r.MustJudge("after the usual wait", beyond, want)
		r.Pass(safety.JammedRepair / 2)
		r.MustJudge("in the end", beyond, tenure.Absent)
	}
}
