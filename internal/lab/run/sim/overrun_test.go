package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// fleetWithProcess has some gateways, from the hundredth on, in one process. That computes in no time so far.
func fleetWithProcess(t *testing.T, seed uint64, size, count int) (f fleet, m *Machine, slow []*Node) {
	const first = 100
	t.Parallel()
	f, m = fleet{NewWorld(Settings{Seed: seed}), t}, &Machine{OneProcess: true}
	for i := range size {
		if id := skipplus.ID((i + 1) * idSpacing); i >= first && i < first+count {
			slow = append(slow, f.AddTo(m, id, FieldLink))
		} else {
			f.Add(id, FieldLink)
		}
	}
	f.must(f.Converge(f.Nodes()))
	return f, m, slow
}

// overrunFleet has 30 gateways in one process, whose host withholds 70% of its core. That gets slower until it is just short of the fleet's load.
func overrunFleet(t *testing.T, period time.Duration) (f fleet, m *Machine, slow []*Node, calls []*Call) {
	const speed = 0.055
	f, m, slow = fleetWithProcess(t, 1, 300, 30)
	nodes := slices.Clone(f.Nodes())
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

// evictionsBut counts the evictions from now on, but for those of some gateways.
func (f fleet) evictionsBut(dead ...*Node) *int {
	count := new(int)
	f.OnEvent = func(_ time.Duration, _ *Node, e base.Event) {
		if e.Kind == base.EventPeerLost && !slices.ContainsFunc(dead, func(n *Node) bool { return n.ID() == e.Peer.ID }) {
			*count++
		}
	}
	return count
}

// The feeder is asked for as often as the most popular one among 60,000. Its gateways get their turns, but cannot read all that comes.
func TestACrowdOnASlowProcessGetsNobodyEvictedAndIsMostlyAnswered(t *testing.T) {
	const speed, perSecond, seconds = 0.04, 250, 20
	f, m, slow := fleetWithProcess(t, 1, 200, 30)
	m.SetSpeed(speed)
	origins, evictions := except(f.Nodes(), slow...), f.evictionsBut()
	var calls []*Call
	for i := range perSecond * seconds {
		calls = append(calls, RangeCall(skipplus.Range{From: slow[0].ID(), To: slow[len(slow)-1].ID()}))
		origins[i%len(origins)].Ask(f.Now()+time.Duration(i)*time.Second/perSecond, calls[i])
	}
	f.RunFor(seconds * time.Second)
	complete := 0
	for _, call := range f.finish(calls) {
		if a := call.Answer; a.Outcome == search.Complete {
			if complete++; len(a.Members) != len(slow) {
				t.Fatalf("%v got %d members at %v", call.Origin.ID(), len(a.Members), call.Ended)
			}
		}
	}
	if *evictions > 0 || complete < len(calls)/2 {
		t.Errorf("%d were evicted, and %d of %d ranges were complete. The longest wait was %v", *evictions, complete, len(calls), m.Load().LongestStall)
	}
}

// The alarm of a storm elsewhere gives an idle process seconds of work at once.
func TestAnAlarmGetsNobodyInASlowProcessEvicted(t *testing.T) {
	// On the slower core, one round of whole turns would outlast the verdicts.
	for seed, speed := range []float64{0.033, 0.033, 0.033, 0.02, 0.02} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, m, slow := fleetWithProcess(t, uint64(1+seed), 300, 60)
			m.SetSpeed(speed)
			f.RunFor(5 * time.Second)
			dead := slices.Clone(f.Nodes()[250:260])
			cutPower(dead)
			evictions := f.evictionsBut(dead...)
			f.load(except(f.Up(), slow...), 10*time.Second)
			if f.RunFor(15 * time.Second); *evictions > 0 {
				t.Errorf("%d of the living were evicted. The longest wait was %v", *evictions, m.Load().LongestStall)
			}
		})
	}
}
