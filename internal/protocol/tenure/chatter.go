package tenure

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Calls is Lives for a gateway that has called. That shows only that it can send, and earns one veto, which lasts until it could have echoed.
// A deaf one calls for ever, so further calls count only if they are excused: they answer, or name a cause for a late echo.
func (t *Tenure) Calls(id skipplus.ID, excused bool, slack base.Time) {
	if f := t.find(id); (excused || f == nil || !f.called) && t.Lives(id, slack) {
		t.find(id).called = !excused
	}
}
