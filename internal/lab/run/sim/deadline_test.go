package sim

import (
	"testing"
	"time"
)

func TestAnAnswerOnAMachineMayBeLateOnlyByItsWaitForATurn(t *testing.T) {
	for _, tooLong := range []time.Duration{0, 300 * time.Millisecond} {
		f, machines := fleetOnMachines(t, 1, 8)
		machines[0].SetSpeed(1)
		origin, dead := f.Nodes()[0], f.Nodes()[4]
		dead.PowerCut()
		call := LookupCall(dead.ID())
		call.Timeout = time.Second
		origin.Ask(0, call)
		f.RunFor(100 * time.Millisecond)
		call.dueAt -= tooLong
		if f.Await(call); call.Aborted != (tooLong > 0) {
			t.Errorf("an answer that is %v late counts: %v", tooLong, !call.Aborted)
		}
	}
}

func TestOnlyTheWaitForATurnCountsAsAStall(t *testing.T) {
	for _, tooLong := range []time.Duration{0, 300 * time.Millisecond} {
		f, machines := fleetOnMachines(t, 1, 8)
		machines[0].SetSpeed(1)
		origin, dead := f.Nodes()[0], f.Nodes()[4]
		dead.PowerCut()
		call := LookupCall(dead.ID())
		call.Timeout = time.Second
		origin.Ask(0, call)
		f.RunFor(100 * time.Millisecond)
		call.dueAt -= tooLong
		f.RunFor(800 * time.Millisecond)
		machines[0].freeAt = f.Now() + 3*time.Second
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
