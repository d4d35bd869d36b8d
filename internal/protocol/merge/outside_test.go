package merge_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/merge"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestACrowdOfOutsidersIsMarkedAndLapsesOneByOne(t *testing.T) {
	rig := repairtest.NewRig(1, 2)
	m := merge.Merge{Parts: merge.Parts{Self: &rig.Self, Pacer: &rig.Pacer, Table: &rig.Table}}
	mustJudge := func(id skipplus.ID, want merge.Verdict) {
		t.Helper()
		if got := m.Judge(skipplus.Only(id), merge.Nobody); got != want {
			t.Errorf("%d gets verdict %d, want %d", id, got, want)
		}
	}
	crowd := repairtest.Span(100, 1000, 10)
	for _, id := range crowd {
		m.OnOutsider(id)
	}
	for _, id := range crowd {
		mustJudge(id, merge.Marked)
	}
	mustJudge(99, merge.Vouched)
	mustJudge(1001, merge.Vouched)

	rig.Self.Now += safety.NextCall - time.Second
	m.OnOutsider(110)
	rig.Self.Now += 2 * time.Second
	mustJudge(110, merge.Marked)
	mustJudge(100, merge.Vouched)
	mustJudge(1000, merge.Vouched)
}
