package veto_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestWordOfAHiddenGatewayGainsNoTimeByLyingUnread(t *testing.T) {
	const lag = 1500 * time.Millisecond
	lost := right[3]
	r := bereft(lost)
	r.Self.NoteLag(lag)
	r.hearHidden(wire.Hidden{DirectAgo: never})
	r.ReviewHidden(oneLoss(lost))
	told := repairtest.Only[*wire.Hidden](r.Take())
	if len(told) == 0 || told[0].Message.Lasts.Duration() > safety.VetoLasts-lag {
		t.Errorf("it passed on %+v", told)
	}
	if r.wait(safety.VetoLasts - lag/2); !r.Shadows(lost) {
		t.Error("it has shortened its own wait")
	}
}
