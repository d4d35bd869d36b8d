package health

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASurveyNamesThoseThatAreRepairing(t *testing.T) {
	var tally Tally
	c := collection{entries: []entry{{Pointer: wire.Pointer{ID: 1}}, {Pointer: wire.Pointer{ID: 2}}}, asked: 2, open: 2, done: func(f wire.Findings) { tally.add(&f) }}
	for i := range c.entries {
		c.answered(&c.entries[i], search.Answer{Outcome: search.Found, Condition: &wire.Condition{Joined: true, Stable: i == 0}})
	}
	if tally.Answered != 2 || !slices.Equal(tally.Unstable, []skipplus.ID{2}) {
		t.Errorf("got %+v", tally)
	}
}
