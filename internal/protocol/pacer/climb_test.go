package pacer

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestOnlyASteadyClimbIsAQueueThatFills(t *testing.T) {
	full, varying := []float64{8000, 8100, 8150, 8100, 8150}, []float64{8000, 9500, 8200, 11000, 9000}
	for name, c := range map[string]struct {
		took []base.Time
		in   []float64
		want bool
	}{
		"a queue":               {[]base.Time{400, 620, 840, 1100, 1300}, full, true},
		"a longer path":         {[]base.Time{90, 1200, 1400, 1250, 1450}, full, false},
		"jitter":                {[]base.Time{600, 1000, 700, 1100, 1200}, full, false},
		"ever slower neighbors": {[]base.Time{90, 500, 900, 1300, 1700}, varying, false},
	} {
		var seen climb
		got := false
		for i, took := range c.took {
			got = seen.note(took*ms, c.in[i], true) || got
		}
		if got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
