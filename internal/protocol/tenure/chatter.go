package tenure

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Calls is Lives for a gateway that has only shown that it can send. That earns one veto, which lasts until it could have
// echoed. A deaf one calls for ever, so its further calls earn none, and nor do those of one that called throughout its trial.
func (t *Tenure) Calls(id skipplus.ID) {
	if f := t.find(id); (f == nil || !f.called) && t.Lives(id, 0) {
		t.find(id).called = true
	}
}
