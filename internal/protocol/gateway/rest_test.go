package gateway

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// lagAgain has the gateway's turns come late twice.
func (w *wired) lagAgain(lag base.Time) {
	for range 2 {
		w.now, w.own.wakeAt = w.now+lag, base.Never
		w.own.Lagged(w.now, lag)
	}
}

func TestMendingRestsOnlyUnderALongLagAndNotForGood(t *testing.T) {
	const turns = 10
	for lag, want := range map[base.Time]int{restFrom: turns, time.Second: 3} {
		w, taken := newWired(t), 0
		w.lagAgain(lag)
		for range turns {
			w.now += lag
			w.own.Lagged(w.now, lag)
			w.own.mend(func(g *Gateway, _ pacer.Share) {
				g.self.Counters.SentDatagrams += base.DefaultBudget
				taken++
			}, pacer.SpareRepair)
		}
		if taken != want {
			t.Errorf("with a lag of %v, it mends in %d turns of %d", lag, taken, turns)
		}
	}
}

func TestARequestEndsEarlyOnlyInABusyProcessThatIsFarBehind(t *testing.T) {
	const timeout, over = 3 * time.Second, 200 * time.Millisecond
	for lag, want := range map[base.Time]base.Time{base.LongPause: timeout, base.LongPause + over: timeout - over} {
		w := newWired(t)
		if w.lagAgain(lag); w.own.TimeToWork(timeout) != timeout {
			t.Errorf("kept from running for %v, it has %v", lag, w.own.TimeToWork(timeout))
		}
		if w.own.Ran(w.now, w.now); w.own.TimeToWork(timeout) != want {
			t.Errorf("busy for %v, it has %v", lag, w.own.TimeToWork(timeout))
		}
	}
}
