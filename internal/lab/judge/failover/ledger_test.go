package failover

import (
	"testing"

	"fernmoor.example/fernmoor"
)

func TestTheLedgerCatchesAClientThatIsWrong(t *testing.T) {
	l, step := newLedger(), new(Step)
	l.begin(step)
	l.setTruth(map[fernmoor.ID]reach{1: reached, 2: onlyItself})
	for _, c := range []struct {
		kind   fernmoor.EventKind
		id     fernmoor.ID
		isTrue bool
		faults int
	}{
		{"up", 1, false, 0}, {"synced", 0, true, 0}, {"up", 2, true, 0}, {"down", 2, true, 0}, {"up", 3, false, 0}, {"down", 3, true, 0},
		{"stale", 0, false, 0}, {"synced", 0, true, 0}, {"suspect", 1, false, 0}, {"down", 1, false, 1},
	} {
		event := fernmoor.Event{Kind: c.kind}
		event.Gateway.ID = c.id
		if l.hear(event); (l.watchError() == nil) != c.isTrue || len(step.Faults) != c.faults {
			t.Errorf("after %+v: %v, %q", c, l.watchError(), step.Faults)
		}
	}
}
