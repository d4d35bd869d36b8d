package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// That line is rewritten in place, once the records that it counts are synced.
func TestAFirstLineThatAPowerCutHasTornLosesNothing(t *testing.T) {
	b := newBench(t, 1, 2, 3)
	b.run(1)
	before := slices.Clone(b.file)
	b.note(watch.Down, 2)
	b.run(1)
	after := slices.Clone(b.file)
	for at := range bytes.IndexByte(after, '\n') {
		b.file = slices.Concat(after[:at], before[at:len(header(0))], after[len(header(0)):])
		for range 2 {
			err := b.crash(time.Second)
			b.open(1, 3)
			if p := b.picture(Request{}); err != nil || !p.Lost.IsZero() || p.Dark != 1 {
				t.Fatalf("torn at %d: %v, %+v", at, err, p)
			}
			b.run(1)
		}
	}
}
