package ledger

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

func TestALongSilenceThatEndsBeforeItsVerdictLeavesAGapForItsGateway(t *testing.T) {
	for seconds, wantGap := range map[int]bool{2: false, 8: true} {
		for _, restarts := range []uint32{0, 1} {
			b := newBench(t, 1, 2, 3)
			b.Chronicle([]skipplus.Range{all})
			b.run(100)
			silentAt := b.now
			b.run(1)
			b.note(watch.Suspect, 2)
			b.run(seconds)
			b.runs[2] = restarts
			b.note(watch.Up, 2)
			entries, _ := b.TakeEntries(Told{}, false, b.now)
			gaps := slices.DeleteFunc(entries, func(e Entry) bool { return e.Kind != KindGap })
			covered := len(gaps) == 1 && gaps[0].IDs == skipplus.Only(2) && gaps[0].After.Before(silentAt) && gaps[0].Time.Equal(b.now)
			if covered != wantGap || len(gaps) > 0 != wantGap {
				t.Errorf("a suspect for %d s, with %d restarts: got %+v", seconds, restarts, gaps)
			}
		}
	}
}
