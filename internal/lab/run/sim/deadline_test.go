package sim

import (
	"testing"
	"time"
)

// overdueLookup begins a lookup of a dead gateway on one machine, whose answer will come so much too late.
func overdueLookup(t *testing.T, tooLong time.Duration) (fleet, *Machine, *Call) {
	t.Helper()
	f, machines := fleetOnMachines(t, 1, 8)
	machines[0].SetSpeed(1)
	origin, dead := f.Nodes()[0], f.Nodes()[4]
	dead.PowerCut()
	call := LookupCall(dead.ID())
	call.Timeout = time.Second
	origin.Ask(0, call)
	f.RunFor(100 * time.Millisecond)
	call.dueAt -= tooLong
	return f, machines[0], call
}

func TestAnAnswerOnAMachineMayBeLateOnlyByItsWaitForATurn(t *testing.T) {
	for _, tooLong := range []time.Duration{0, 300 * time.Millisecond} {
		f, _, call := overdueLookup(t, tooLong)
		if f.Await(call); call.Aborted != (tooLong > 0) {
			t.Errorf("an answer that is %v late counts: %v", tooLong, !call.Aborted)
		}
	}
}

func TestOnlyTheWaitForATurnCountsAsAStall(t *testing.T) {
	for _, tooLong := range []time.Duration{0, 300 * time.Millisecond} {
		f, machine, call := overdueLookup(t, tooLong)
		f.RunFor(800 * time.Millisecond)
		machine.freeAt = f.Now() + 3*time.Second
		f.RunFor(5 * time.Second)
		want := call.Ended - call.Began - call.Timeout
		if tooLong > 0 {
			want = 0 // it had had turns since its deadline
		}
		if call.Ended < call.Began+3*time.Second || call.Stalled != want {
			t.Errorf("an answer after %v was stalled for %v, not %v", call.Ended-call.Began, call.Stalled, want)
		}
	}
}
