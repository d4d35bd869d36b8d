package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// glimpse is how long the member is heard in each cycle: a few round trips.
const glimpse = 200 * time.Millisecond

// refusalsBeside has others list a feeder of four, while one member goes through a cycle again and again.
func refusalsBeside(t *testing.T, cycle func(f fleet, member *Node)) error {
	return refusalsWithSeed(t, 1, cycle)
}

func refusalsWithSeed(t *testing.T, seed uint64, cycle func(f fleet, member *Node)) error {
	const size, feederSize, asking, trouble = 12, 4, 25 * time.Second, 35 * time.Second
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(nodes))
	f.RunFor(20 * time.Second)
	feeder := nodes[feederSize : 2*feederSize]
	calls := f.scan(asking, except(nodes, feeder...), feeder, feederSize)
	for end := f.Now() + trouble; f.Now() < end; {
		cycle(f, feeder[1])
	}
	return f.refusals(calls)
}

func TestOneCrashDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	if err := refusalsBeside(t, func(f fleet, member *Node) {
		member.PowerCut()
		f.RunFor(time.Minute)
	}); err != nil {
		t.Error(err)
	}
}

func TestACrashLoopDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	if err := refusalsBeside(t, func(f fleet, member *Node) {
		member.PowerCut()
		f.RunFor(2500 * time.Millisecond)
		member.Start()
		f.RunFor(glimpse)
	}); err != nil {
		t.Error(err)
	}
}

func TestACrashLoopOfTheBriefestRunsDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	for run := 110 * time.Millisecond; run < glimpse; run += 7 * time.Millisecond {
		if err := refusalsBeside(t, func(f fleet, member *Node) {
			member.PowerCut()
			f.RunFor(time.Second)
			member.Start()
			f.RunFor(run)
		}); err != nil {
			t.Errorf("with runs of %v: %v", run, err)
		}
	}
}

func TestAFlappingLinkDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	if err := refusalsBeside(t, func(f fleet, member *Node) {
		heal := f.Partition([]*Node{member})
		f.RunFor(2800 * time.Millisecond)
		heal()
		f.RunFor(glimpse)
	}); err != nil {
		t.Error(err)
	}
}

func TestACrashLoopAtNewAddressesDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	const seeds = 12
	var refused error
	for seed := uint64(1); seed <= seeds && refused == nil; seed++ {
		slot := 100
		refused = refusalsWithSeed(t, seed, func(f fleet, member *Node) {
			member.PowerCut()
			f.RunFor(2500 * time.Millisecond)
			slot++
			member.Readdress(f.Address(slot))
			member.Start()
			f.RunFor(time.Second)
		})
	}
	if refused != nil {
		t.Error(refused)
	}
}

func TestALinkThatFlapsInStepWithAClientsAttemptsDoesNotHoldItUp(t *testing.T) {
	const attempt, attempts = 3 * time.Second, 4
	f, nodes := convergedFleet(t, 32)
	f.RunFor(20 * time.Second)
	var clients [][]*Call
	for i, origin := range nodes[8:] {
		var calls []*Call
		for turn := range attempts {
			calls = append(calls, RangeCall(skipplus.Range{From: nodes[4].ID(), To: nodes[7].ID()}))
			origin.Ask(f.Now()+time.Duration(1+turn)*attempt-time.Duration(i)*glimpse/8, calls[turn])
		}
		clients = append(clients, calls)
	}
	for range attempts + 2 {
		heal := f.Partition(nodes[5:6])
		f.RunFor(attempt - glimpse)
		heal()
		f.RunFor(glimpse)
	}
	var refused []error
	for _, calls := range clients {
		if !slices.ContainsFunc(f.finish(calls), func(c *Call) bool { return c.Answer.Outcome != search.Retry }) {
			refused = append(refused, f.refusals(calls))
		}
	}
	knownbug.AtMost(t, "n-flapping-link-holds-its-feeder", knownbug.Rate{Most: len(clients) / 2, Of: len(clients)}, refused)
}
