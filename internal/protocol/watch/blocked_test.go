package watch_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

func TestAMemberThatOnlyOneNeighborReachesIsSoonListed(t *testing.T) {
	f := newFleet(t, 6)
	member, bridge := f.feeder(2)[5], f.feeder(2)[6]
	f.Block([]*sim.Node{member}, slices.DeleteFunc(slices.Clone(f.nodes), func(n *sim.Node) bool { return n == member || n == bridge }))
	f.RunFor(time.Minute)
	var views []*view
	for _, n := range f.feeder(5)[:8] {
		views = append(views, f.watch(n, feederRange(2)))
	}
	f.mustBeTrueIn(10*time.Second, views...)
}
