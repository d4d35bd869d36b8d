package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/check"
	judged "fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Two dozen gateways share a hundredth of a core, so they wait for seconds, as real agents beside a runaway process did.
func TestMachinesWithAlmostNoProcessorAreNotDeniedAndHoldNobodyUp(t *testing.T) {
	t.Parallel()
	var shown error
	for seed := uint64(1); seed <= 8 && shown == nil; seed++ {
		shown = playWithAlmostNoProcessor(t, seed)
	}
	knownbug.Always(t, "k06-agents-on-full-cores-denied", shown)
}

func playWithAlmostNoProcessor(t *testing.T, seed uint64) error {
	const stolen = 0.99
	s, err := generate.New("starved", 100, seed)
	if err != nil {
		t.Fatal(err)
	}
	for i := range s.Faults {
		if s.Faults[i].Op == scenario.OpSteal {
			s.Faults[i].Share = stolen
		}
	}
	part, summary, err := RunInMemory(t.Context(), s, Options{Settings: Settings{Seed: seed}})
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Run(s, part)
	if err != nil {
		t.Fatal(err)
	}
	if r.ViolationKinds[judged.Wrong] > 0 {
		t.Error(r.Summary())
	}
	if denied, refused := r.ViolationKinds[judged.Denial], r.ViolationKinds[judged.Refusal]; denied+refused > 0 {
		return fmt.Errorf("seed %d: %d denials and %d refusals, with waits of up to %s for a turn", seed, denied, refused, summary.Load.LongestStall.Round(time.Millisecond))
	}
	return nil
}

// Repair fills each core for some seconds. Without care, the traffic that lag causes keeps it full.
func TestBusyProcessesWorkTheirWayOutOfAStorm(t *testing.T) {
	t.Parallel()
	s, err := generate.New("storm", 200, 1)
	if err != nil {
		t.Fatal(err)
	}
	s.Machines = scenario.Machines{Gateways: 50, Speed: 0.05, OneProcess: true}
	if r := mustKeepThePromises(t, s); r.Lookups.GaveUp+r.Ranges.GaveUp > 0 || r.Evictions.OfTheLiving > 0 {
		t.Error(r.Summary())
	}
}
