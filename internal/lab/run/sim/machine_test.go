package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	judged "fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func fleetOnMachines(t *testing.T, machines, members int) (fleet, []*Machine) {
	t.Helper()
	f := fleet{NewWorld(Settings{Seed: 1}), t}
	var all []*Machine
	for i := range machines * members {
		if i%members == 0 {
			all = append(all, new(Machine))
		}
		f.AddTo(all[i/members], skipplus.ID((i+1)*idSpacing), FieldLink)
	}
	f.must(f.Converge(f.Nodes()))
	return f, all
}

func TestGatewaysOnOneCoreWaitForEachOtherAndForAThief(t *testing.T) {
	const members, speed = 6, 0.1
	f, machines := fleetOnMachines(t, 2, members)
	for _, m := range machines {
		m.SetSpeed(speed)
	}
	// Each gets a request that sends nothing, so the last waits for just the others' requests.
	lastTurn := func(nodes []*Node) (waited time.Duration) {
		asked := f.Now()
		for _, n := range nodes {
			n.control(func() { waited = n.now - asked })
		}
		f.RunFor(time.Second)
		return waited
	}
	alone := time.Duration((members - 1) * float64(wakeUpCost+requestCost) / speed)
	require := func(when string, got, want time.Duration) {
		t.Helper()
		if got < want*99/100 || got > want*3/2 {
			t.Errorf("%s, the last turn came after %v, want %v", when, got, want)
		}
	}
	first, second := f.Nodes()[:members], f.Nodes()[members:]
	require("before the steal", lastTurn(first), alone)
	unsteal := f.Steal(first[:2], 0.9)
	require("during the steal", lastTurn(first), 10*alone)
	require("on the other machine", lastTurn(second), alone)
	unsteal()
	require("after the steal", lastTurn(first), alone)
}

func TestOnlyStarvedGatewaysAreToldThatTheyRunLate(t *testing.T) {
	const members = 6
	f, machines := fleetOnMachines(t, 2, members)
	for _, m := range machines {
		m.SetSpeed(1)
	}
	starved, others := f.Nodes()[:members], f.Nodes()[members:]
	f.Steal(starved, 0.995)
	f.finish(f.schedule(time.Second, 30, others, *LookupCall(starved[0].ID())))
	late := func(n *Node) bool { return n.Status().Lag > 0 }
	if !slices.ContainsFunc(starved, late) || slices.ContainsFunc(others, late) {
		t.Errorf("lag is known on the starved machine: %v, and on the other: %v", slices.ContainsFunc(starved, late), slices.ContainsFunc(others, late))
	}
}

func TestAGatewayOnAMachineSurvivesAPauseAndARestart(t *testing.T) {
	f, machines := fleetOnMachines(t, 1, 8)
	machines[0].SetSpeed(0.05)
	nodes := f.Nodes()
	nodes[2].Pause()
	nodes[5].Stop()
	f.RunFor(10 * time.Second)
	nodes[2].Resume()
	nodes[5].Start()
	f.mustSettle(nodes)
}

func TestAGatewayThatRunsForAMomentTellsAllItsNeighborsAndIsNotDenied(t *testing.T) {
	t.Parallel()
	f, machines := fleetOnMachines(t, 60, 1)
	for _, m := range machines {
		m.SetSpeed(1)
	}
	f.RunFor(3 * time.Second)
	nodes := f.Nodes()
	starved, told := nodes[30], map[netip.AddrPort]bool{}
	neighbors := starved.Status().Neighbors
	starved.OnSend = func(to netip.AddrPort, _ []byte) { told[to] = true }
	calls := f.schedule(5*time.Second, 40, nodes[:20], *LookupCall(starved.ID()))
	for turn := range 4 {
		starved.Pause()
		f.RunFor(1400 * time.Millisecond)
		clear(told)
		starved.Resume()
		f.RunFor(2 * time.Millisecond)
		if turn > 0 {
			continue
		}
		for _, n := range neighbors {
			if !told[n.Address] {
				t.Errorf("neighbor %v got no word in the first turn", n.ID)
			}
		}
		for _, n := range nodes[27:30] {
			n.PowerCut()
		}
	}
	f.mustNeverGet(search.NotFound, f.finish(calls))
}

func TestARunOnMachinesDoesNotDependOnTheWorkers(t *testing.T) {
	t.Parallel()
	s, err := generate.New("starved", 100, 1)
	if err != nil {
		t.Fatal(err)
	}
	recordOf := func(workers int) []byte {
		var buffer bytes.Buffer
		p, err := NewPlayer(s, Options{Settings: Settings{Seed: 1, Workers: workers}}, record.NewWriter(&buffer, HeaderFor(s)))
		if err != nil {
			t.Fatal(err)
		}
		if err := p.PlayTo(20 * time.Second); err != nil || p.Close() != nil {
			t.Fatal(err)
		}
		return buffer.Bytes()
	}
	if !bytes.Equal(recordOf(1), recordOf(4)) {
		t.Error("one worker and four give different records")
	}
}

func mustKeepThePromises(t *testing.T, s *scenario.Scenario) *judged.Report {
	t.Helper()
	part, _, err := RunInMemory(t.Context(), s, Options{Settings: Settings{Seed: 1}})
	if err != nil {
		t.Fatal(err)
	}
	r, err := check.Run(s, part)
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK {
		t.Error(r.Summary())
	}
	return r
}

// Half of the machines lose 96% of their core for as long as the storm lasts.
func TestStarvedMachinesInAStormAreNeitherDeniedNorEvicted(t *testing.T) {
	t.Parallel()
	s, err := generate.New("starved", 200, 1)
	if err != nil {
		t.Fatal(err)
	}
	r := mustKeepThePromises(t, s)
	if denied := r.Lookups.Missed + r.Ranges.Missed; denied > 0 || r.Evictions.OfTheLiving > 0 || r.Evictions.Count == 0 {
		t.Errorf("%d denials of the living, excused ones too, and evictions %+v", denied, r.Evictions)
	}
}

func TestLastGaspsSpareTheWaitForAVerdict(t *testing.T) {
	t.Parallel()
	play := func(variant generate.Variant) (deadP99MS float64) {
		s, err := generate.New("one-crash", 60, 1)
		if err != nil || variant.Apply(s) != nil {
			t.Fatal(err)
		}
		return mustKeepThePromises(t, s).Answers.Dead.P99MS
	}
	silent, warned := play(generate.Variant{}), play(generate.Variant{LastGasp: true, Watchers: "own"})
	if warned > silent/2 {
		t.Errorf("dead ids take %.0f ms at p99 with last gasps, and %.0f ms without", warned, silent)
	}
}
