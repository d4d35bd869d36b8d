package vitals

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestSummaryLeavesOutMachinesThatWereNotWatched(t *testing.T) {
	got := Summarize([]Chart{
		{{Busy: 20, Probes: 50, Answered: 50, WorstMS: 3}, {Busy: 60, Stolen: 30, Probes: 50, Answered: 20, Slow: 5, WorstMS: 900}},
		{{Busy: 40, Stolen: 10, Probes: 50, Answered: 49, WorstMS: 1}, {}},
	})
	want := []Summary{
		{Second: 0, Machines: 2, BusyPercent: 30, StolenPercent: 5, Probes: 100, Lost: 1, WorstMS: 3},
		{Second: 1, Machines: 1, BusyPercent: 60, StolenPercent: 30, Full: 1, Probes: 50, Lost: 30, Slow: 5, WorstMS: 900},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestOnlyARunningMachineAnswersProbes(t *testing.T) {
	var endpoints []netip.AddrPort
	for range 3 { // The third never runs.
		endpoints = append(endpoints, netip.MustParseAddrPort(nodetest.LastingAddress()))
	}
	var monitors []*Monitor
	for machine, start := 0, time.Now(); machine < 2; machine++ {
		monitor, err := Start(endpoints, machine, start, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		monitors = append(monitors, monitor)
	}
	defer monitors[1].Stop()
	count := func() (probes, answered int) {
		monitors[0].mu.Lock()
		defer monitors[0].mu.Unlock()
		for _, second := range monitors[0].seconds {
			probes, answered = probes+second.Probes, answered+second.Answered
		}
		return probes, answered
	}
	for probes, answered := 0, 0; answered < 5 && probes < 500; probes, answered = count() {
		time.Sleep(probePause)
	}
	monitors[0].Stop()
	if probes, answered := count(); answered < 5 || answered > (probes+1)/2 {
		t.Errorf("%d of %d probes were answered, and every other one went to a silent machine", answered, probes)
	}
}
