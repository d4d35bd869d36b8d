package sim

import (
	"cmp"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

// refusalsBeside has others list a feeder of four, while one member goes through a cycle again and again.
func refusalsBeside(t *testing.T, seed uint64, cycle func(f fleet, member *Node)) error {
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

func TestAGatewayThatIsOnlyGlimpsedDoesNotHoldUpItsFeeder(t *testing.T) {
	t.Parallel()
	if err := refusalsBeside(t, 0, func(f fleet, n *Node) { n.PowerCut(); f.RunFor(time.Minute) }); err != nil {
		t.Errorf("after one crash: %v", err)
	}
	var looping, flapping error
	for _, up := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(3) {
			looping = cmp.Or(looping, refusalsBeside(t, seed, func(f fleet, n *Node) {
				n.PowerCut()
				f.RunFor(2500 * time.Millisecond)
				n.Start()
				f.RunFor(up)
			}))
			flapping = cmp.Or(flapping, refusalsBeside(t, seed, func(f fleet, n *Node) {
				heal := f.Partition([]*Node{n})
				f.RunFor(2800 * time.Millisecond)
				heal()
				f.RunFor(up)
			}))
		}
	}
	knownbug.Sometimes(t, "n-glimpsed-gateway-holds-its-feeder", looping)
	knownbug.Sometimes(t, "n-glimpsed-gateway-holds-its-feeder", flapping)
}
