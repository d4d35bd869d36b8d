package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// glimpse is how long the member is heard in each cycle: a few round trips.
const glimpse = 200 * time.Millisecond

// refusalsBeside has others list a feeder of four, while one member goes through a cycle again and again.
func refusalsBeside(t *testing.T, cycle func(f fleet, member *Node)) error {
	const size, feederSize, asking, trouble = 12, 4, 25 * time.Second, 35 * time.Second
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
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
	knownbug.Always(t, "n-crash-loop-holds-its-feeder", refusalsBeside(t, func(f fleet, member *Node) {
		member.PowerCut()
		f.RunFor(2500 * time.Millisecond)
		member.Start()
		f.RunFor(glimpse)
	}))
}

func TestAFlappingLinkDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "n-flapping-link-holds-its-feeder", refusalsBeside(t, func(f fleet, member *Node) {
		heal := f.Partition([]*Node{member})
		f.RunFor(2800 * time.Millisecond)
		heal()
		f.RunFor(glimpse)
	}))
}
