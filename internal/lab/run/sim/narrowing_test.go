package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Trains were lost in the full queues, so the members went on sending twice what their links carry.
func TestAFeederThatNarrowsUnderLoadSoonKeepsToItsRate(t *testing.T) {
	const members, rate = 30, 8000
	f, nodes := convergedFleet(t, 120)
	feeder := nodes[40:][:members]
	f.Degrade(feeder, link.Profile{KbitS: rate * 8 / 1000})
	calls := f.scan(10*time.Second, except(nodes, feeder...), feeder, members)
	for _, target := range feeder {
		f.schedule(10*time.Second, 5, nodes[target.Index()-members:], *LookupCall(target.ID()))
	}
	f.RunFor(4 * time.Second)
	knows := func(n *Node) bool { return n.Status().Link.Rate <= rate && n.Status().Link.Rate > rate*3/4 }
	if unaware := slices.DeleteFunc(slices.Clone(feeder), knows); len(unaware) > members/4 {
		t.Errorf("%d of %d do not know it", len(unaware), members)
	}
	f.must(f.refusals(calls))
}
