package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// overrunFleet has 30 gateways in one process, whose host withholds 70% of its core. That gets slower until it is just short of the fleet's load.
func overrunFleet(t *testing.T, period time.Duration) (f fleet, m *Machine, slow []*Node, calls []*Call) {
	const size, first, count, speed = 300, 100, 30, 0.055
	t.Parallel()
	f, m = fleet{NewWorld(Settings{Seed: 1}), t}, &Machine{OneProcess: true}
	for i := range size {
		if id := skipplus.ID((i + 1) * idSpacing); i >= first && i < first+count {
			slow = append(slow, f.AddTo(m, id, FieldLink))
		} else {
			f.Add(id, FieldLink)
		}
	}
	nodes := slices.Clone(f.Nodes())
	f.must(f.Converge(nodes))
	f.Steal(slow, 0.7)
	calls = f.load(nodes, period)
	for _, times := range []float64{8, 4, 2, 1} {
		m.SetSpeed(times * speed)
		f.RunFor(2 * time.Second)
	}
	f.RunFor(period + 4*time.Second) // a slow origin both takes a request and answers it a turn late
	return f, m, slow, f.finish(calls)
}

func TestAProcessWithMoreWorkThanTimeHasNoGatewayDenied(t *testing.T) {
	f, m, _, calls := overrunFleet(t, 30*time.Second)
	if stall := m.Load().LongestStall; stall > 4*time.Second {
		t.Errorf("the longest wait for a turn was %v", stall)
	}
	f.mustNeverGet(search.NotFound, calls)
}

func TestADeathIsDeniedInTimeOnceItsProcessHasCaughtUp(t *testing.T) {
	f, m, slow, _ := overrunFleet(t, 15*time.Second)
	m.SetSpeed(1)
	f.RunFor(30 * time.Second)
	slow[7].PowerCut()
	f.must(f.lateness([]*vigil{f.insistFrom(f.Nodes()[0], slow[7], LookupCall(slow[7].ID()), longestRefusal)}))
}

// Lag passes for a block here and there. Word of that, and tries of the slow, must not keep the cores full.
func TestAStormBesideSlowHostsPassesWhenItsRepairIsDone(t *testing.T) {
	t.Parallel()
	const seed = 2
	s, err := generate.New("storm-slow-hosts", 1500, seed)
	if err != nil {
		t.Fatal(err)
	}
	part, _, err := RunInMemory(t.Context(), s, Options{Settings: Settings{Seed: seed}, Attempt: 3 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Run(s, part)
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK || 200*r.Answers.GaveUp > r.Answers.Count {
		t.Error(r.Summary())
	}
}
