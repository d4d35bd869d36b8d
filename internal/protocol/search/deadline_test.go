package search_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestALagThatBeginsDuringARequestEndsItALittleEarly(t *testing.T) {
	const ms = time.Millisecond
	for lag, lead := range map[time.Duration]time.Duration{0: 0, 100 * ms: 300 * ms, time.Second: 360 * ms} { // one pause counts as 120 ms
		a := lookingUp(t, stranger())
		deadline := a.Self.Now + timeout
		for a.f.run(timeout / 2); len(a.answers) == 0; a.f.run(hop) {
			a.Self.NoteLag(lag)
		}
		if early := deadline - a.Self.Now; (early-lead).Abs() > hop || a.answers[0].Outcome != search.Retry {
			t.Errorf("with a lag of %v, %+v came %v early, want a retry %v early", lag, a.answers[0], early, lead)
		}
	}
}
