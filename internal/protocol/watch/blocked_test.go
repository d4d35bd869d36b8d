package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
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

func TestAWatchFollowsAFeederBehindOnePair(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newSeededFleet(t, 4, seed)
			district, rest := f.feeder(2), slices.Concat(f.feeder(0), f.feeder(1), f.feeder(3))
			inner, outer := district[:1], f.feeder(1)[feederSize-1]
			for _, between := range [][2][]*sim.Node{{district[1:], rest}, {inner, slices.DeleteFunc(slices.Clone(rest), func(n *sim.Node) bool { return n == outer })}} {
				f.Block(between[0], between[1])
				f.Block(between[1], between[0])
			}
			f.RunFor(30 * time.Second)
			views := []*view{f.watch(rest[seed], feederRange(2)), f.watch(f.feeder(3)[seed], skipplus.WholeLine)}
			f.mustBeTrueIn(30*time.Second, append([]*view{f.watch(district[3+seed], feederRange(0))}, views...)...)
			for range 12 {
				f.RunFor(5 * time.Second)
				f.mustBeTrueIn(time.Second, views...)
			}
			district[12].PowerCut()
			f.mustBeTrueIn(30*time.Second, views...)
			for _, v := range views {
				if v.count(watch.Down) > 1 {
					t.Errorf("%d gateways were reported down", v.count(watch.Down))
				}
			}
		})
	}
}
