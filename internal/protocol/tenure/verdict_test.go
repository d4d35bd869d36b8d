package tenure_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAHolderThatHadLaterWordOutranksTheVerdictHere(t *testing.T) {
	r := tenured(t, lower, near, edge)
	r.Lose(edge, overlay.Silent)
	r.MustJudge("after the verdict", edge, tenure.Absent)
	r.Tenure.OnAwaited(&wire.Veto{Lasts: wire.SpanOf(safety.Verdict), Awaited: true, Named: []wire.Named{{ID: edge}}})
	r.MustJudge("during the holder's trial", edge, tenure.Vetoed)
	r.Pass(safety.Verdict + moment)
	r.MustJudge("after that", edge, tenure.Absent)
}
