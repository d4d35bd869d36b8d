package canvass

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A negative count once made a step slice its clues out of bounds.
func TestARangeWithCrossedEndsHoldsNoClue(t *testing.T) {
	cv := New(nil, nil, nil, wire.Query{}, 0)
	cv.Follow(10, 20, 30)
	if got := cv.Inside(skipplus.Range{From: 25, To: 5}); got != 0 {
		t.Errorf("it holds %d", got)
	}
}
